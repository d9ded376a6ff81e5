{{- $names := list }}
{{- range .Values.groups }}
{{- $group := mergeOverwrite (deepCopy $.Values.defaults) . }}
{{- $name := printf "%s-%s" $.Release.Name .name }}
{{- if has $name $names }}{{ fail (printf "two groups are called %s" .name) }}{{ end }}
{{- if gt (len $name) 52 }}{{ fail (printf "the name %s is longer than the 52 characters that a StatefulSet may have" $name) }}{{ end }}
{{- $names = append $names $name }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name | quote }}
  labels: {{- include "ledgerline.labels" $ | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name | quote }}
  replicas: {{ .replicas }}
  # No node is ready before the others run.
  podManagementPolicy: Parallel
  # Each group would roll by itself, and three nodes that are down at once stop commits.
  updateStrategy:
    type: {{ if gt (len $.Values.groups) 1 }}OnDelete{{ else }}RollingUpdate{{ end }}
  minReadySeconds: 10
  selector:
    matchLabels:
      {{- include "ledgerline.labels" $ | nindent 6 }}
      app.kubernetes.io/component: {{ .name | quote }}
  template:
    metadata:
      labels:
        {{- include "ledgerline.labels" $ | nindent 8 }}
        app.kubernetes.io/component: {{ .name | quote }}
    spec:
      {{- include "ledgerline.pod" (list $ "node.pem") | nindent 6 }}
      terminationGracePeriodSeconds: 20
      nodeSelector: {{ toJson $group.nodeSelector }}
      tolerations: {{ toJson $group.tolerations }}
      # Each pod counts as a machine, so no two may share a host.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "ledgerline.labels" $ | nindent 18 }}
      containers:
        - name: node
          {{- include "ledgerline.container" $ | nindent 10 }}
          args:
            - node
            - --address=$(LEDGERLINE_MACHINE).{{ $.Release.Name }}.{{ $.Release.Namespace }}.svc.{{ $.Values.clusterDomain }}:4500
            - --data-dir=/var/lib/ledgerline/data
            - --class={{ $group.class }}
            - --memory={{ mul $group.memoryGiB 768 }}MiB
            {{- with $group.zone }}
            - {{ printf "--zone=%s" . | replace "$" "$$" | quote }}
            {{- end }}
            {{- range $group.args }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: LEDGERLINE_MACHINE
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            {{- range $group.env }}
            - {{ toJson . }}
            {{- end }}
          ports:
            - {name: node, containerPort: 4500}
            - {name: metrics, containerPort: 9500}
          # A limit on the CPU would stop the node for parts of each period.
          resources:
            requests: {cpu: {{ quote $group.cores }}, memory: {{ $group.memoryGiB }}Gi}
            limits: {memory: {{ $group.memoryGiB }}Gi}
          # A large store may take minutes to convert.
          startupProbe:
            httpGet: {path: /health, port: metrics}
            timeoutSeconds: 5
            failureThreshold: 360
          livenessProbe:
            httpGet: {path: /health, port: metrics}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: metrics}
            timeoutSeconds: 5
            periodSeconds: 5
          volumeMounts:
            - {name: cluster, mountPath: /etc/ledgerline, readOnly: true}
            - {name: data, mountPath: /var/lib/ledgerline}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $group.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $group.disk }}}
{{- end }}
