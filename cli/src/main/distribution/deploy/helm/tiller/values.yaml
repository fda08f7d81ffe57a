# Required: an image built from deploy/Dockerfile, with its tag.
image: ""

# At least 3, or 1 for a cluster that cannot grow. Drain and remove the last brokers before you lower this.
brokerCount: 3

security:
  # A Secret with the files of security/broker and root.token, from `tiller security init`.
  secretName: ""
  # Runs without TLS and tokens instead.
  insecure: false

# Spreads the pods, and each shard's replicas, over the nodes' zones. Needs Kubernetes 1.35 or later.
zones: true

storage:
  size: 200Gi
  # Empty for the default class.
  className: ""

# The image gives half of the memory limit to the heap.
resources:
  requests:
    cpu: "4"
    memory: 8Gi
  limits:
    memory: 8Gi

# The longest time that a terminating broker waits until it is safe to stop.
stopTimeoutSeconds: 3600

backup:
  # An s3:// URL, to which a CronJob writes backups. Empty for none.
  to: ""
  schedule: "0 * * * *"
  # What each broker uploads per second.
  maxRate: 64MiB
  # An s3:// URL from which `helm install` forms the cluster, and a backup there other than the newest.
  restoreFrom: ""
  restoreBackupId: ""
  # For both: a Secret with AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and, if needed, AWS_REGION.
  secretName: ""

# Tuning settings by name, as in `store.cache-bytes: 512MiB`.
settings: {}

nodeSelector: {}
tolerations: []
imagePullSecrets: []
