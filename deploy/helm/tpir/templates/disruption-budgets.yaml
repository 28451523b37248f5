{{- $roles := dict }}
{{- range .Values.nodes }}{{ $_ := set $roles (toString .role) true }}{{ end }}
{{- range $role, $_ := $roles }}
---
# Draining a host waits until the other nodes of the role are ready.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "tpir.roleLabels" (dict "role" $role "root" $) | nindent 6 }}
{{- end }}
