image: registry.example/tpir:VERSION
nodes:
  mirror: { role: mirror, port: 7701 }
  scan-a: &scan
    role: scan
    port: 443
    resources:
      requests: { cpu: 8, memory: 16Gi }
      limits: { cpu: 8, memory: 16Gi }
  scan-b: *scan
