# The bucket, as in s3://bucket/prefix. Required.
storage: ""

# The tag defaults to the chart's version.
image:
  repository: tidemark
  tag: ""
  pullSecrets: []

# Nodes are spread evenly over this many zones, and each standby is in another zone than its primary. That needs
# Kubernetes 1.35, which tells a pod its zone. With 1, zones are ignored.
zones: 3
# Each takes a machine of its own. The nodes of all zones but one should carry the load.
nodesPerZone: 2

# The container's limit. The node's --memory is ten elevenths of it, since the limit counts socket buffers too.
memoryGiB: 16
# Only a request: a node that is throttled is late with its reads and its lease.
cpu: "4"

disk:
  # A class of local NVMe disks, with volumeBindingMode WaitForFirstConsumer. Required.
  storageClass: ""
  # The cache takes nine tenths of it.
  sizeGiB: 500

secrets:
  # With ca.crt, tls.crt and tls.key. The certificate is for tlsServerName.
  tls: tidemark-tls
  # With keyring.toml and node.token.
  tokens: tidemark-tokens
# Nodes are called by their pods' addresses, and all show one certificate for this name.
tlsServerName: tidemark

# For the bucket's region and credentials: see docs/storage.md.
env:
  AWS_REGION: us-east-1
envFrom: []
serviceAccountAnnotations: {}

# More of the node's settings, as in `fill_rate: 500MB`.
settings: {}

podAnnotations: {}
nodeSelector: {}
tolerations: []
