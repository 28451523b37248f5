{{/* Each template takes a node's values, with its `name` and the chart's context as `root`. */}}

{{- define "tpir.roleLabels" -}}
app.kubernetes.io/name: tpir
app.kubernetes.io/instance: {{ quote .root.Release.Name }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{- define "tpir.nodeLabels" -}}
{{ include "tpir.roleLabels" . }}
tpir-node: {{ quote .name }}
{{- end }}

{{/* Takes the values of one volume. */}}
{{- define "tpir.claim" -}}
accessModes: [ReadWriteOnce]
{{- with .storageClassName }}
storageClassName: {{ quote . }}
{{- end }}
resources:
  requests: { storage: {{ quote .size }} }
{{- end }}

{{- define "tpir.pod" -}}
metadata:
  labels: {{- include "tpir.nodeLabels" . | nindent 4 }}
  annotations:
    prometheus.io/scrape: "true"
    prometheus.io/port: {{ quote .metricsPort }}
spec:
  automountServiceAccountToken: false
  enableServiceLinks: false
  # A node serves for `node.drain_seconds` after SIGTERM, and exits at most 15 s later.
  terminationGracePeriodSeconds: {{ ternary 0 60 .maintenance }}
  imagePullSecrets: {{- toYaml .root.Values.imagePullSecrets | nindent 4 }}
  nodeSelector: {{- toYaml .nodeSelector | nindent 4 }}
  tolerations: {{- toYaml .tolerations | nindent 4 }}
  affinity:
    podAntiAffinity:
      preferredDuringSchedulingIgnoredDuringExecution:
        - weight: 100
          podAffinityTerm:
            topologyKey: kubernetes.io/hostname
            labelSelector:
              matchLabels: {{- include "tpir.roleLabels" . | nindent 16 }}
  securityContext:
    runAsNonRoot: true
    runAsUser: 65532
    runAsGroup: 65532
    fsGroup: 65532
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: { type: RuntimeDefault }
    sysctls:
      - { name: net.ipv4.ip_unprivileged_port_start, value: "0" }
  containers:
    - name: tpir
      image: {{ required "`image` is required" .root.Values.image | quote }}
      {{- if .maintenance }}
      command: [sleep, infinity]
      {{- else }}
      args: [{{ .role }}, --config, /etc/tpir/config.toml]
      livenessProbe:
        httpGet: { path: /healthz, port: metrics }
        timeoutSeconds: 5
        failureThreshold: 6
      {{- end }}
      # A pod in maintenance fails this probe too, so it counts against its role's disruption budget.
      readinessProbe:
        httpGet: { path: /readyz, port: metrics }
        periodSeconds: 2
      env:
        - { name: TPIR_STATE_DIRECTORY, value: /var/lib/tpir/state }
        {{- with .env }}{{ toYaml . | nindent 8 }}{{ end }}
      ports:
        - { name: tls, containerPort: {{ .port }} }
        - { name: metrics, containerPort: {{ .metricsPort }} }
      resources: {{- toYaml .resources | nindent 8 }}
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: { drop: [ALL] }
      volumeMounts:
        - { name: node, mountPath: /etc/tpir, readOnly: true }
        - { name: state, mountPath: /var/lib/tpir/state }
        - { name: tmp, mountPath: /tmp }
        {{- if .isDurable }}
        - { name: data, mountPath: /var/lib/tpir/data }
        {{- end }}
        {{- if .pageVolume }}
        - { name: page, mountPath: /etc/tpir/site, readOnly: true, subPath: {{ quote .pageSubPath }} }
        {{- end }}
  volumes:
    - name: node
      secret: { secretName: {{ quote .name }}, defaultMode: 288 } # 0440
    - { name: tmp, emptyDir: {} }
    {{- if eq .role "scan" }}
    - { name: state, persistentVolumeClaim: { claimName: {{ .root.Release.Name }}-{{ .name }}-state } }
    {{- else if eq .role "relay" }}
    - { name: state, emptyDir: {} }
    {{- end }}
    {{- with .pageVolume }}
    - {{ toJson (merge (dict "name" "page") .) }}
    {{- end }}
{{- end }}
