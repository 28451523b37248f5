# The image from deploy/Dockerfile.
image: ""
imagePullSecrets: []

# One entry for each node directory. Its key is the directory's name, and also that of the Secret with its files.
# An entry may override any of `defaults`. values-operator.yaml and values-owner.yaml are examples.
nodes: {}

defaults:
  # The port of `node.listen`. Every entry sets it, and its `role`: publisher, mirror, scan or relay.
  port: null
  # The port of `node.metrics_listen`, which must listen on every interface.
  metricsPort: 9700
  # Only for a relay, whose pods share one directory and one Service.
  replicas: 2
  # Only for a relay with `relay.page_directory = "site"`: the source of a volume with the output of `tpir web export`,
  # such as `persistentVolumeClaim: { claimName: page }`, and the directory of that output in it.
  pageVolume: {}
  pageSubPath: site
  # Runs no node, so that a command such as `tpir table create` can use its volumes.
  maintenance: false
  # For `${NAME}` in config.toml, in the format of a container's `env`.
  env: []
  resources: {}
  nodeSelector: {}
  tolerations: []
  service:
    type: LoadBalancer
    annotations: {}
  # The volumes of a publisher or a mirror. A scan server has only `state`.
  # Never restore `state` from a snapshot: it records the newest stored version.
  data:
    size: 100Gi
    storageClassName: null
  state:
    size: 1Gi
    storageClassName: null
