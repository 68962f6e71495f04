{{- /* The admin ports have no authentication. The kubelet's probes come from a pod's own node, which no policy blocks. */}}
{{- range $component, $ports := dict "worker" (list 9412 9410 9411) "gateway" (list 9392 9390) }}
{{- if or (eq $component "worker") $.Values.gateway.enabled }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ $.Release.Name }}-{{ $component }}
spec:
  podSelector:
    matchLabels: {{- include "ringcache.labels" (list $ $component) | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    - ports:
        {{- range rest $ports }}
        - port: {{ . }}
        {{- end }}
    {{- with $.Values.adminPeers }}
    - from: {{ toJson . }}
      ports:
        - port: {{ first $ports }}
    {{- end }}
{{- end }}
{{- end }}
