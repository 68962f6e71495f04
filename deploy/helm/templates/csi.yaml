{{- if .Values.csi.enabled }}
{{- $csi := .Values.csi }}
{{- $pluginDirectory := printf "%s/plugins/%s" $csi.kubeletDirectory $csi.driverName }}
{{- $stateDirectory := default (printf "/var/lib/%s" $csi.driverName) $csi.stateDirectory }}
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata:
  name: {{ quote $csi.driverName }}
spec:
  attachRequired: false
  podInfoOnMount: true
  volumeLifecycleModes: [Persistent, Ephemeral]
  # Otherwise the kubelet would walk the whole prefix.
  fsGroupPolicy: None
  tokenRequests:
    - audience: {{ quote .Values.tokenAudience }}
  # Delivers each new token, and replaces a mount process that has died.
  requiresRepublish: true
---
# Answers the kubelet. It holds no mount, so it can be replaced at any time.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-csi
spec:
  selector:
    matchLabels: {{- include "ringcache.labels" (list . "csi") | nindent 6 }}
  updateStrategy:
    rollingUpdate: {maxUnavailable: 10%}
  template:
    metadata:
      labels: {{- include "ringcache.labels" (list . "csi") | nindent 8 }}
    spec:
      automountServiceAccountToken: false
      priorityClassName: system-node-critical
      {{- include "ringcache.scheduling" (list . $csi) | nindent 6 }}
      securityContext:
        runAsUser: 0
        seccompProfile: {type: RuntimeDefault}
        # Lets it write its sockets in the host's directories.
        seLinuxOptions: {type: spc_t}
      containers:
        - name: plugin
          image: {{ include "ringcache.image" . }}
          args:
            - csi
            - --log-format=json
            - --node-id=$(NODE_NAME)
            - --driver-name={{ $csi.driverName }}
            - --socket=/csi/csi.sock
            - --state-dir=/state
            {{- include "ringcache.endpointsArgument" . | nindent 12 }}
            {{- if include "ringcache.tlsSecret" . }}
            - --tls-ca=/etc/ringcache-tls/ca.crt
            {{- end }}
          env:
            - name: NODE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            {{- include "ringcache.zoneVariable" . | nindent 12 }}
          resources:
            requests: {cpu: 10m, memory: 32Mi}
          {{- include "ringcache.containerSecurityContext" . | nindent 10 }}
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: state, mountPath: /state}
            {{- if include "ringcache.tlsSecret" . }}
            - {name: tls, mountPath: /etc/ringcache-tls, readOnly: true}
            {{- end }}
        - name: registrar
          image: {{ quote $csi.registrarImage }}
          args:
            - --csi-address=/csi/csi.sock
            - --kubelet-registration-path={{ $pluginDirectory }}/csi.sock
          resources:
            requests: {cpu: 10m, memory: 32Mi}
          {{- include "ringcache.containerSecurityContext" . | nindent 10 }}
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: registration, mountPath: /registration}
      volumes:
        - name: socket
          hostPath: {path: {{ quote $pluginDirectory }}, type: DirectoryOrCreate}
        - name: registration
          hostPath: {path: "{{ $csi.kubeletDirectory }}/plugins_registry", type: Directory}
        - name: state
          hostPath: {path: {{ quote $stateDirectory }}, type: DirectoryOrCreate}
        {{- with include "ringcache.tlsSecret" . }}
        - name: tls
          secret: {secretName: {{ quote . }}, items: [{key: ca.crt, path: ca.crt}]}
        {{- end }}
---
# Runs the node's mounts, which end with its container. So it has no probe, and an upgrade leaves it alone until its pod is deleted.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-mounter
spec:
  selector:
    matchLabels: {{- include "ringcache.labels" (list . "mounter") | nindent 6 }}
  updateStrategy: {type: OnDelete}
  template:
    metadata:
      labels: {{- include "ringcache.labels" (list . "mounter") | nindent 8 }}
    spec:
      automountServiceAccountToken: false
      priorityClassName: system-node-critical
      {{- include "ringcache.scheduling" (list . $csi) | nindent 6 }}
      # A mount inspects the process that closes a file, and keeps the previous version if that was killed.
      hostPID: true
      terminationGracePeriodSeconds: 40
      containers:
        - name: mounter
          image: {{ include "ringcache.image" . }}
          args: [csi, mounter, --log-format=json, --state-dir=/state]
          resources: {{ toJson $csi.mounterResources }}
          securityContext: {privileged: true, runAsUser: 0, readOnlyRootFilesystem: true}
          volumeMounts:
            - {name: state, mountPath: /state}
            - {name: pods, mountPath: "{{ $csi.kubeletDirectory }}/pods", mountPropagation: Bidirectional}
      volumes:
        - name: state
          hostPath: {path: {{ quote $stateDirectory }}, type: DirectoryOrCreate}
        - name: pods
          hostPath: {path: "{{ $csi.kubeletDirectory }}/pods", type: Directory}
{{- end }}
