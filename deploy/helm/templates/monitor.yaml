{{- if .Values.podMonitor.enabled }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{ toJson .Values.podMonitor.labels }}
spec:
  # deploy/alerts.yml expects the job "ledgerline".
  jobLabel: app.kubernetes.io/name
  selector:
    matchLabels: {{- include "ledgerline.labels" . | nindent 6 }}
  podMetricsEndpoints:
    - {port: metrics, interval: 10s}
{{- end }}
