apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}
  annotations: {{ toJson .Values.worker.serviceAccountAnnotations }}
---
# Gives each worker a stable name, which must resolve before the worker is ready: it joins the ring under that name.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-workers
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "ringcache.labels" (list . "worker") | nindent 4 }}
  ports:
    - {name: native, port: 9411}
---
# S3 and STS for any client, and the address from which native clients learn the ring.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  # Only the endpoint that sent a listing can refuse a range that ends at an outdated listed size.
  sessionAffinity: ClientIP
  selector: {{- include "ringcache.labels" (list . "worker") | nindent 4 }}
  ports:
    - {name: s3, port: 9410}
    - {name: native, port: 9411}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
spec:
  maxUnavailable: {{ .Values.worker.maxUnavailable }}
  selector:
    matchLabels: {{- include "ringcache.labels" (list . "worker") | nindent 6 }}
