# F1100: a relay with the page could not start under Helm

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** The relay exited, because its Secret lacked `site/`.
- **Cause:** A Secret holds no subdirectory and at most 1 MiB, and the chart had no other volume.
- **Fix:** The value `pageVolume` mounts any volume at `/etc/tpir/site`. The tester's script passes no values, so it cannot show the fix.
- **Cost:** The owner provides a volume that all pods of the relay can read. The chart has still not run on Kubernetes.
- **Test:** `helm_renders_pods_that_serve_drain_and_restart_on_their_volumes` in `containers.rs`.
