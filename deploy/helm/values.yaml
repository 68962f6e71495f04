# The control prefix, s3://BUCKET/PREFIX/. Required.
control: ""
region: us-east-1
# The store's URL, unless it is Amazon S3.
storeEndpoint: ""
# A secret with the store's AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. It need not exist if the workers' service account has a role.
storeSecret: ringcache-store
# A secret with keys.toml.
keysSecret: ringcache-keys
# A secret with tls.crt, tls.key and ca.crt, or "none" to send data and tokens unencrypted. Required.
# The certificate must cover *.RELEASE-workers.NAMESPACE.svc, RELEASE.NAMESPACE.svc and RELEASE-gateway.NAMESPACE.svc.
tlsSecret: ""
# The NetworkPolicy peers that may reach the admin ports, which have no authentication. For a Prometheus in the namespace monitoring:
# [{namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: monitoring}}}]
adminPeers: []

image:
  # Built from deploy/Dockerfile. Required.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

worker:
  # The number of workers, in each zone if zones is set.
  replicas: 3
  # Values of the nodes' topology.kubernetes.io/zone. Each gets a StatefulSet, and an upgrade restarts one worker of each at a time.
  # If this is empty, one StatefulSet spreads over all zones, and a worker learns its zone only from Kubernetes 1.35.
  zones: []
  # The disruption budget, for all zones together.
  maxUnavailable: 1
  # --memory-limit. The container needs 10% more.
  memoryLimit: 14GiB
  resources:
    requests: {cpu: "4", memory: 16Gi}
    limits: {memory: 16Gi}
  disks:
    # Each disk is a volume claim. The first is also --data-dir, and holds uploads in progress. Before a change of count, size
    # or storageClass, run: kubectl delete statefulset --cascade=orphan -l app.kubernetes.io/instance=RELEASE
    count: 1
    size: 500Gi
    # --disk-limit, on each disk.
    limit: 450GiB
    storageClass: ""
  serviceAccountAnnotations: {}
  extraArguments: []
  nodeSelector: {}
  tolerations: []

# One gateway per node. A pod reaches the one on its own node at RELEASE-gateway.NAMESPACE.svc:9390.
gateway:
  enabled: true
  # The gateway's own grants must cover those of its callers. It has this role, whose subjects must include the service account
  # RELEASE-gateway, or else the AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY of credentialsSecret.
  role: ""
  credentialsSecret: ringcache-gateway
  # A secret with the gateways' keys.toml. Required. Every node with a gateway holds it, so give it only the keys and roles of S3 clients.
  keysSecret: ""
  resources:
    requests: {cpu: 500m, memory: 1Gi}
  extraArguments: []
  nodeSelector: {}
  tolerations: [{operator: Exists, effect: NoSchedule}]

csi:
  enabled: true
  # Each release in a Kubernetes cluster needs its own.
  driverName: csi.ringcache
  kubeletDirectory: /var/lib/kubelet
  # The host's directory for the files that pods have open for writing. The default is /var/lib/DRIVER_NAME.
  stateDirectory: ""
  registrarImage: registry.k8s.io/sig-storage/csi-node-driver-registrar:v2.14.0
  # For all mounts of a node. At a memory limit, Kubernetes would end them all.
  mounterResources:
    requests: {cpu: 500m, memory: 1Gi}
  nodeSelector: {kubernetes.io/os: linux}
  tolerations: [{operator: Exists}]

# The audience of the service account tokens that volumes and gateways exchange for keys.
tokenAudience: ringcache
