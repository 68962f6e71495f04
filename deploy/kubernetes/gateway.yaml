# One gateway per node. A pod reaches the one on its own node at http://ringcache-gateway:9390.
apiVersion: v1
kind: Service
metadata:
  name: ringcache-gateway
spec:
  internalTrafficPolicy: Local
  selector: {app.kubernetes.io/name: ringcache-gateway}
  ports:
    - {name: s3, port: 9390}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: ringcache-gateway
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: ringcache-gateway}
  updateStrategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ringcache-gateway}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "9392"}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 40
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: gateway
          image: ringcache
          args: [gateway, "--endpoints=ringcache:9411", "--listen=:9390", "--admin-listen=:9392"]
          envFrom:
            - configMapRef: {name: ringcache}
            # AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY of a key in keys.toml whose grants cover those of the others.
            - secretRef: {name: ringcache-gateway}
          ports:
            - {name: s3, containerPort: 9390}
            - {name: admin, containerPort: 9392}
          readinessProbe:
            httpGet: {path: /readyz, port: admin}
            periodSeconds: 2
          lifecycle:
            preStop:
              sleep: {seconds: 5}
          resources:
            requests: {cpu: 500m, memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: keys, mountPath: /etc/ringcache, readOnly: true}
      volumes:
        - name: keys
          secret: {secretName: ringcache-keys}
