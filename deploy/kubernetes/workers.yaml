apiVersion: v1
kind: ServiceAccount
metadata:
  name: ringcache
---
# Gives each worker a stable name, which must resolve before the worker is ready: it joins the ring under that name.
apiVersion: v1
kind: Service
metadata:
  name: ringcache-workers
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: ringcache-worker}
  ports:
    - {name: native, port: 9411}
---
# S3 for any client, and the address from which native clients learn the ring.
apiVersion: v1
kind: Service
metadata:
  name: ringcache
spec:
  # Only the endpoint that sent a listing can refuse a range that ends at an outdated listed size.
  sessionAffinity: ClientIP
  selector: {app.kubernetes.io/name: ringcache-worker}
  ports:
    - {name: s3, port: 9410}
    - {name: native, port: 9411}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: ringcache
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: ringcache-worker}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: ringcache
spec:
  serviceName: ringcache-workers
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: ringcache-worker}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ringcache-worker}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "9412"}
    spec:
      serviceAccountName: ringcache
      enableServiceLinks: false
      terminationGracePeriodSeconds: 965
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: ringcache-worker}
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: ringcache-worker}
      containers:
        - name: worker
          image: ringcache
          args:
            - worker
            - --id=$(POD_NAME)
            - --advertise-host=$(POD_NAME).ringcache-workers.$(POD_NAMESPACE).svc
            - --data-dir=/var/lib/ringcache
            - --s3-listen=:9410
            - --native-listen=:9411
            - --admin-listen=:9412
            - --memory-limit=14GiB
            - --disk-limit=450GiB
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            # Kubernetes copies this label from the node from release 1.35 on. Without it, all workers are in one zone.
            - name: RINGCACHE_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          envFrom:
            - configMapRef: {name: ringcache}
            # The store's access key, unless the service account has a role.
            - secretRef: {name: ringcache-store, optional: true}
          ports:
            - {name: s3, containerPort: 9410}
            - {name: native, containerPort: 9411}
            - {name: admin, containerPort: 9412}
          startupProbe:
            httpGet: {path: /healthz, port: admin}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: admin}
            timeoutSeconds: 5
          # A store outage ends every lease, and requests wait it out. The threshold keeps the Service populated meanwhile.
          readinessProbe:
            httpGet: {path: /readyz, port: admin}
            periodSeconds: 2
            failureThreshold: 15
          lifecycle:
            # Lets the Service drop the pod before its listeners close.
            preStop:
              sleep: {seconds: 5}
          resources:
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/ringcache}
            - {name: keys, mountPath: /etc/ringcache, readOnly: true}
      volumes:
        - name: keys
          secret: {secretName: ringcache-keys}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 500Gi}
