image: registry.example/tpir:VERSION
nodes:
  publisher-0: &publisher
    role: publisher
    port: 7700
    data: { size: 700Gi }
  publisher-1: *publisher
  publisher-2: *publisher
  publisher-3: *publisher
  publisher-4: *publisher
  relay-a: &relay
    role: relay
    port: 443
    resources:
      requests: { cpu: 8, memory: 4Gi }
      limits: { cpu: 8, memory: 4Gi }
  relay-b: *relay
