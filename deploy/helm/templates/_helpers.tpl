{{- define "ringcache.image" -}}
{{ printf "%s:%s" (required "image.repository is not set" .Values.image.repository) (toString (default .Chart.AppVersion .Values.image.tag)) | quote }}
{{- end }}

{{/* The argument is a list of the root context and a component's name. */}}
{{- define "ringcache.labels" -}}
app.kubernetes.io/name: ringcache-{{ last . }}
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
{{- end }}

{{/* The argument is a list of the root context and a component's values. */}}
{{- define "ringcache.scheduling" -}}
enableServiceLinks: false
imagePullSecrets: {{ toJson (first .).Values.image.pullSecrets }}
nodeSelector: {{ toJson (last .).nodeSelector }}
tolerations: {{ toJson (last .).tolerations }}
{{- end }}

{{- define "ringcache.containerSecurityContext" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* Kubernetes copies this label from the node from release 1.35 on. Without it, the pod has no zone. */}}
{{- define "ringcache.zoneVariable" -}}
- name: RINGCACHE_ZONE
  valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
{{- end }}

{{/* The result is empty without TLS. */}}
{{- define "ringcache.tlsSecret" -}}
{{- if ne (required "tlsSecret is not set: name a secret, or \"none\" to send data and tokens unencrypted" .Values.tlsSecret) "none" }}
{{- .Values.tlsSecret }}
{{- end }}
{{- end }}

{{- define "ringcache.serverArguments" -}}
- --log-format=json
- --keys-file=/etc/ringcache/keys.toml
{{- if include "ringcache.tlsSecret" . }}
- --tls-cert=/etc/ringcache-tls/tls.crt
- --tls-key=/etc/ringcache-tls/tls.key
- --tls-ca=/etc/ringcache-tls/ca.crt
{{- end }}
{{- end }}

{{- define "ringcache.serverVolumeMounts" -}}
- {name: keys, mountPath: /etc/ringcache, readOnly: true}
{{- if include "ringcache.tlsSecret" . }}
- {name: tls, mountPath: /etc/ringcache-tls, readOnly: true}
{{- end }}
{{- end }}

{{/* The argument is a list of the root context and the name of the secret with the keys. */}}
{{- define "ringcache.serverVolumes" -}}
- name: keys
  secret: {secretName: {{ last . | quote }}}
{{- with include "ringcache.tlsSecret" (first .) }}
- name: tls
  secret: {secretName: {{ quote . }}}
{{- end }}
{{- end }}

{{- define "ringcache.endpointsArgument" -}}
- --endpoints={{ .Release.Name }}.{{ .Release.Namespace }}.svc:9411
{{- end }}
