# Gives each pod its host name. A node is ready only once it has reached others, so the names must not wait for that.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "gridline.selector" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "gridline.selector" . | nindent 4 }}
  ports:
    - {name: https, port: 8410}
{{- range $name, $role := dict "api" "gateway" "ingest" "station" }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{- include "gridline.selector" $ | nindent 4 }}
spec:
  {{- if eq $role "station" }}
  # While a zone is dark, a station can be saving readings and not be ready.
  publishNotReadyAddresses: true
  {{- end }}
  selector: {{- include "gridline.selector" $ | nindent 4 }}
    app.kubernetes.io/component: {{ $role }}
  ports:
    - {name: https, port: 8410}
{{- end }}
