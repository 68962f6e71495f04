{{- if .Values.gateway.enabled }}
{{- $gateway := .Values.gateway }}
{{- $labels := include "ringcache.labels" (list . "gateway") }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}-gateway
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-gateway
spec:
  internalTrafficPolicy: Local
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: s3, port: 9390}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-gateway
spec:
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  updateStrategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "9392"}
    spec:
      # Its token has no permission beyond reading the public keys of the cluster's issuer.
      serviceAccountName: {{ .Release.Name }}-gateway
      {{- include "ringcache.scheduling" (list . $gateway) | nindent 6 }}
      terminationGracePeriodSeconds: 965
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: gateway
          image: {{ include "ringcache.image" . }}
          args:
            - gateway
            - --listen=:9390
            - --admin-listen=:9392
            {{- include "ringcache.endpointsArgument" . | nindent 12 }}
            {{- include "ringcache.serverArguments" . | nindent 12 }}
            {{- range $gateway.extraArguments }}
            - {{ quote . }}
            {{- end }}
          env:
            {{- include "ringcache.zoneVariable" . | nindent 12 }}
          {{- if $gateway.role }}
            - {name: AWS_ROLE_ARN, value: {{ quote $gateway.role }}}
            - {name: AWS_WEB_IDENTITY_TOKEN_FILE, value: /var/run/ringcache/token}
          {{- else }}
          envFrom:
            - secretRef: {name: {{ quote $gateway.credentialsSecret }}}
          {{- end }}
          ports:
            - {name: s3, containerPort: 9390}
            - {name: admin, containerPort: 9392}
          readinessProbe:
            httpGet: {path: /readyz, port: admin}
            periodSeconds: 2
          lifecycle:
            preStop:
              sleep: {seconds: 5}
          resources: {{ toJson $gateway.resources }}
          {{- include "ringcache.containerSecurityContext" . | nindent 10 }}
          volumeMounts:
            {{- include "ringcache.serverVolumeMounts" . | nindent 12 }}
            {{- if $gateway.role }}
            - {name: token, mountPath: /var/run/ringcache, readOnly: true}
            {{- end }}
      volumes:
        {{- include "ringcache.serverVolumes" (list . (required "gateway.keysSecret is not set: name a secret with only the keys and roles of S3 clients" $gateway.keysSecret)) | nindent 8 }}
        {{- if $gateway.role }}
        - name: token
          projected:
            sources:
              - serviceAccountToken: {path: token, audience: {{ quote .Values.tokenAudience }}}
        {{- end }}
{{- end }}
