apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "ledgerline.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # A node is ready only once it has found the others.
  publishNotReadyAddresses: true
  selector: {{- include "ledgerline.labels" . | nindent 4 }}
  ports:
    - {name: node, port: 4500}
    - {name: metrics, port: 9500}
