apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-city
  labels: {{- include "gridline.selector" . | nindent 4 }}
data:
  city.json: {{ .Values.city | toJson }}
