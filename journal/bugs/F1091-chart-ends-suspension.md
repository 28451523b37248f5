# F1091: a new scan pod forgot the suspension

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** After a rolling upgrade under Helm, a suspended operator got shares again.
- **Cause:** A scan server's state directory was an `emptyDir`.
- **Fix:** It is a PersistentVolumeClaim of its own. A claim template would make `helm upgrade` fail, since Kubernetes does not let a StatefulSet gain
  one. The tester's script recognises only a template, so it was rerun with a line that accepts the claim.
- **Cost:** One small volume for each scan server. The chart has still not run on Kubernetes.
- **Test:** `helm_renders_pods_that_serve_drain_and_restart_on_their_volumes` in `containers.rs`.
