{{- define "gridline.selector" -}}
app.kubernetes.io/name: gridline
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- /* What follows a pod's name in its host name. One wildcard certificate covers all pods. */}}
{{- define "gridline.domain" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc
{{- end }}

{{- /* The coordinators' names and addresses, given the chart's root and a format for a host. */}}
{{- define "gridline.coordinators" -}}
{{- $entries := list }}
{{- range until (int .root.Values.coordinator.replicas) }}
{{- $host := printf "%s-coordinator-%d.%s" $.root.Release.Name . (include "gridline.domain" $.root) }}
{{- $entries = append $entries (printf "coordinator-%d=%s" . (printf $.format $host)) }}
{{- end }}
{{- join "," $entries }}
{{- end }}
