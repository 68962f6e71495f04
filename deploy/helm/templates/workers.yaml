{{- $worker := .Values.worker }}
{{- $labels := include "ringcache.labels" (list . "worker") }}
{{- /* The keys are the names of the volume claims. */}}
{{- $disks := dict "data" "/var/lib/ringcache" }}
{{- range untilStep 1 (int $worker.disks.count) 1 }}
{{- $_ := set $disks (printf "disk-%d" .) (printf "/var/lib/ringcache-disk-%d" .) }}
{{- end }}
{{- range $worker.zones | default (list "") }}
{{- $zone := toString . }}
{{- $name := printf "%s-%s" $.Release.Name (regexReplaceAll "[^a-z0-9]" (lower $zone) "-") | trimSuffix "-" }}
{{- if gt (len $name) 52 }}
{{- fail (printf "the StatefulSet %s could not label its pods: shorten the release's name, so that it has at most 52 characters" $name) }}
{{- end }}
{{- $podLabels := printf "%s\nringcache/stateful-set: %q" $labels $name }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-workers
  replicas: {{ $worker.replicas }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $podLabels | nindent 6 }}
  template:
    metadata:
      labels: {{- $podLabels | nindent 8 }}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "9412"}
    spec:
      serviceAccountName: {{ $.Release.Name }}
      {{- include "ringcache.scheduling" (list $ $worker) | nindent 6 }}
      terminationGracePeriodSeconds: 965
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      {{- if $zone }}
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions: [{key: topology.kubernetes.io/zone, operator: In, values: [{{ quote $zone }}]}]
      {{- end }}
      topologySpreadConstraints:
        {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
        - maxSkew: 1
          topologyKey: {{ . }}
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $podLabels | nindent 14 }}
        {{- end }}
      containers:
        - name: worker
          image: {{ include "ringcache.image" $ }}
          args:
            - worker
            - {{ printf "--control=%s" (required "control is not set" $.Values.control) | quote }}
            {{- with $.Values.storeEndpoint }}
            - {{ printf "--store-endpoint=%s" . | quote }}
            {{- end }}
            {{- if $zone }}
            - {{ printf "--zone=%s" $zone | quote }}
            {{- end }}
            - --id=$(POD_NAME)
            - --advertise-host=$(POD_NAME).{{ $.Release.Name }}-workers.{{ $.Release.Namespace }}.svc
            - --s3-listen=:9410
            - --native-listen=:9411
            - --admin-listen=:9412
            - --memory-limit={{ $worker.memoryLimit }}
            - --disk-limit={{ $worker.disks.limit }}
            - --data-dir={{ $disks.data }}
            {{- range $disks }}
            - --cache-dir={{ . }}
            {{- end }}
            {{- include "ringcache.serverArguments" $ | nindent 12 }}
            {{- range $worker.extraArguments }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: AWS_REGION, value: {{ quote $.Values.region }}}
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            {{- include "ringcache.zoneVariable" $ | nindent 12 }}
          {{- with $.Values.storeSecret }}
          envFrom:
            - secretRef: {name: {{ quote . }}, optional: true}
          {{- end }}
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
          resources: {{ toJson $worker.resources }}
          {{- include "ringcache.containerSecurityContext" $ | nindent 10 }}
          volumeMounts:
            {{- range $claim, $path := $disks }}
            - {name: {{ $claim }}, mountPath: {{ $path }}}
            {{- end }}
            {{- include "ringcache.serverVolumeMounts" $ | nindent 12 }}
      volumes: {{- include "ringcache.serverVolumes" (list $ $.Values.keysSecret) | nindent 8 }}
  volumeClaimTemplates:
    {{- range $claim, $path := $disks }}
    - metadata: {name: {{ $claim }}}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $worker.disks.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $worker.disks.size }}}
    {{- end }}
{{- end }}
