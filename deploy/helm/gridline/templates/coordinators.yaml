# Pods read these lists when they start. In their templates, a change of replicas would restart a third coordinator while two others go.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-coordinators
  labels: {{- include "gridline.selector" . | nindent 4 }}
data:
  nodes: {{ include "gridline.coordinators" (dict "root" . "format" "%s:8400") | quote }}
  etcd: {{ include "gridline.coordinators" (dict "root" . "format" "https://%s:8402") | quote }}
