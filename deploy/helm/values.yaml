# docs/kubernetes.md has the steps.

# Built from deploy/Containerfile. Required.
image: ""
imagePullSecrets: []

# The Secret with ledgerline.cluster, node.pem and operator.pem [default: the release's name]
secret: ""
clusterDomain: cluster.local

# Each group is a StatefulSet called RELEASE-NAME. It has these settings, and may give any of them itself.
groups:
  - name: node
    replicas: 5
defaults:
  # any, storage or pipeline
  class: any
  # Give a group that has a zone the nodeSelector of that zone too.
  zone: ""
  cores: 2
  # The container's limit. The node's budget is three quarters of it.
  memoryGiB: 8
  disk: 100Gi
  storageClass: ""
  nodeSelector: {}
  tolerations: []
  # More arguments for `ledgerline node`
  args: []
  # More variables, such as the credentials for a backup
  env: []

# The runtimes' default profile forbids io_uring, which makes reads from disk costly.
seccompProfile:
  type: RuntimeDefault

# For the Prometheus operator
podMonitor:
  enabled: false
  labels: {}
