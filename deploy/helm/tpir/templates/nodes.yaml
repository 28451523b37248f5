{{- if not .Values.nodes }}{{ fail "`nodes` is empty; see values-operator.yaml and values-owner.yaml" }}{{ end }}
{{- range $name, $overrides := .Values.nodes }}
{{- $node := merge (dict "name" $name "root" $) (mergeOverwrite (deepCopy $.Values.defaults) $overrides) }}
{{- if not (has $node.role (list "publisher" "mirror" "scan" "relay")) }}
{{- fail (printf "nodes.%s.role must be publisher, mirror, scan or relay" $name) }}
{{- end }}
{{- range $key, $_ := omit $overrides "role" "port" }}
{{- if not (hasKey $.Values.defaults $key) }}{{ fail (printf "nodes.%s has the unknown key %s" $name $key) }}{{ end }}
{{- end }}
{{- range $section := list "data" "state" "service" }}
{{- range $key, $_ := get $node $section }}
{{- if not (has $key (ternary (list "type" "annotations") (list "size" "storageClassName") (eq $section "service"))) }}
{{- fail (printf "nodes.%s.%s has the unknown key %s" $name $section $key) }}
{{- end }}
{{- end }}
{{- end }}
{{- if and (hasKey $overrides "replicas") (ne $node.role "relay") }}
{{- fail (printf "nodes.%s.replicas is valid only for a relay; give each other replica its own entry" $name) }}
{{- end }}
{{- if and $node.pageVolume (ne $node.role "relay") }}
{{- fail (printf "nodes.%s.pageVolume is valid only for a relay" $name) }}
{{- end }}
{{- if not (regexMatch "^[a-z0-9]([-a-z0-9]*[a-z0-9])?$" $name) }}
{{- fail (printf "the node name %s must consist of lowercase letters, digits and inner hyphens" $name) }}
{{- end }}
{{- $_ := required (printf "nodes.%s.port is required" $name) $node.port }}
{{- $isRelay := eq $node.role "relay" }}
{{- $_ := set $node "isDurable" (has $node.role (list "publisher" "mirror")) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{- include "tpir.nodeLabels" $node | nindent 4 }}
  annotations: {{- toYaml $node.service.annotations | nindent 4 }}
spec:
  type: {{ $node.service.type }}
  {{- if ne $node.service.type "ClusterIP" }}
  # Limits and load shedding need each client's own address.
  externalTrafficPolicy: Local
  {{- end }}
  # Every node but a relay must be reachable in order to become ready, and tells its clients itself when it drains.
  publishNotReadyAddresses: {{ not $isRelay }}
  selector: {{- include "tpir.nodeLabels" $node | nindent 4 }}
  ports:
    - { name: tls, port: {{ $node.port }}, targetPort: tls }
---
apiVersion: apps/v1
kind: {{ ternary "Deployment" "StatefulSet" $isRelay }}
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{- include "tpir.nodeLabels" $node | nindent 4 }}
spec:
  {{- if $isRelay }}
  replicas: {{ $node.replicas }}
  strategy:
    rollingUpdate: { maxUnavailable: 0 }
  {{- else }}
  replicas: 1
  serviceName: {{ $.Release.Name }}-{{ $name }}
  # Otherwise an upgrade would restart all nodes at once.
  updateStrategy: { type: OnDelete }
  {{- end }}
  selector:
    matchLabels: {{- include "tpir.nodeLabels" $node | nindent 6 }}
  template: {{- include "tpir.pod" $node | nindent 4 }}
  {{- if $node.isDurable }}
  volumeClaimTemplates:
    {{- range $volumeName := list "data" "state" }}
    - metadata: { name: {{ $volumeName }} }
      spec: {{- include "tpir.claim" (get $node $volumeName) | nindent 8 }}
    {{- end }}
  {{- end }}
{{- if eq $node.role "scan" }}
---
# Holds the owner's suspension of operators. Kubernetes refuses to add a claim template to an existing StatefulSet.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ $.Release.Name }}-{{ $name }}-state
  labels: {{- include "tpir.nodeLabels" $node | nindent 4 }}
spec: {{- include "tpir.claim" $node.state | nindent 2 }}
{{- end }}
{{- end }}
