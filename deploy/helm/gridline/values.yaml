# docs/kubernetes.md says how to install this chart.

# The image that you built from the Dockerfile. Required.
image: ""
imagePullSecrets: []

# The text of a city file with "shards": --set-file city=city.json. Required. It is fixed once the cluster has started.
city: ""

# Where history is kept. Give a bucket or a claim.
history:
  bucket: ""  # s3://BUCKET/PREFIX
  secret: ""  # a Secret with the bucket's AWS_* variables, unless the service account is given access
  claim: ""   # a ReadWriteMany claim that every zone can mount

# Spreads each role evenly over the zones, and keeps a group's copies in different ones. Without it they are spread over the machines alone.
zoneAware: true
# A pod learns its zone from a label that Kubernetes gives it from 1.35 on. Set this on 1.34 with the feature gate PodTopologyLabelsAdmission.
podsHaveZoneLabels: false

storageClassName: ""
serviceAccountName: ""
nodeSelector: {}
tolerations: []
podAnnotations: {}

# A node fits its use of memory to its limit. docs/performance.md has the sizes for a load. Flags are added to the role's command.
coordinator:
  replicas: 5
  storage: 10Gi
  resources: {requests: {cpu: 250m, memory: 1Gi}, limits: {memory: 1Gi}}
  flags: []
station:
  replicas: 6
  storage: 50Gi
  resources: {requests: {cpu: "1", memory: 2Gi}, limits: {memory: 2Gi}}
  flags: []
merger:
  replicas: 3  # a pair and a spare
  storage: 1Gi
  resources: {requests: {cpu: "2", memory: 8Gi}, limits: {memory: 8Gi}}
  flags: []
gateway:
  replicas: 3
  storage: 1Gi
  resources: {requests: {cpu: "1", memory: 4Gi}, limits: {memory: 4Gi}}
  flags: []
