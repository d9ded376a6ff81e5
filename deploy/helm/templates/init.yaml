{{- /* Not on an upgrade, so that empty disks cannot then pass for an empty database. Not a hook, which `--wait` would hold back until the nodes were ready. */}}
{{- if .Release.IsInstall }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ printf "%s-init" .Release.Name | quote }}
spec:
  backoffLimit: 20
  template:
    spec:
      {{- include "ledgerline.pod" (list . "operator.pem") | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - name: init
          {{- include "ledgerline.container" . | nindent 10 }}
          args: [init, --if-needed]
          volumeMounts:
            - {name: cluster, mountPath: /etc/ledgerline, readOnly: true}
{{- end }}
