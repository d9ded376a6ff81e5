{{/* The labels of every node of the cluster. */}}
{{- define "ledgerline.labels" -}}
app.kubernetes.io/name: ledgerline
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* What all pods have. Takes the root, and the key of their certificate in the Secret. */}}
{{- define "ledgerline.pod" -}}
{{- $root := index . 0 -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson $root.Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 4500
  runAsGroup: 4500
  fsGroup: 4500
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {{ toJson $root.Values.seccompProfile }}
volumes:
  - name: cluster
    secret:
      secretName: {{ $root.Values.secret | default $root.Release.Name | quote }}
      # 0440. A key that others can read is refused.
      defaultMode: 288
      items:
        - {key: ledgerline.cluster, path: ledgerline.cluster}
        - {key: {{ index . 1 }}, path: ledgerline.pem}
{{- end }}

{{- define "ledgerline.container" -}}
image: {{ required "give the image, as in --set image=registry.example/ledgerline:0.13.0" .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}
