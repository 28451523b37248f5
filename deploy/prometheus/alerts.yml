groups:
  - name: tpir
    rules:
      - alert: TpirNodeDown
        expr: up{job="tpir"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The node does not answer scrapes.

      - alert: TpirNodeNotReady
        expr: tpir_ready == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The node is running but has not caught up.

      - alert: TpirOperatorNotServing
        expr: >-
          max by (operator) (tpir_ready{role="scan"}) == 0
          or (count by (operator) (last_over_time(tpir_ready{role="scan"}[1d]))
          unless count by (operator) (tpir_ready{role="scan"}))
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No scan server of this operator answers lookups.

      - alert: TpirCertificateExpiring
        expr: tpir_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: A certificate expires within 14 days.

      - alert: TpirCertificateRevoked
        expr: tpir_certificate_revoked == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The owner has revoked the key that this node uses.

      - alert: TpirRootDocumentOutdated
        expr: tpir_root_serial < scalar(max(tpir_root_serial))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Another node holds a newer root document.

      - alert: TpirConnectionsRejected
        expr: rate(tpir_connections_rejected_total[5m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The node is at max_connections, or overloaded.

      - alert: TpirScanOverloaded
        expr: >-
          sum without (outcome) (rate(tpir_scan_queries_total{outcome="overloaded"}[5m]))
          / sum without (outcome) (rate(tpir_scan_queries_total[5m])) > 0.01
          or sum without (outcome) (rate(tpir_scan_relayed_queries_total{outcome="overloaded"}[5m]))
          / sum without (outcome) (rate(tpir_scan_relayed_queries_total[5m])) > 0.01
          or avg_over_time(tpir_admitted_ratio{role="scan"}[5m]) < 0.99
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The scan server sheds more than 1% of its queries.

      - alert: TpirScanSlow
        expr: histogram_quantile(0.99, rate(tpir_scan_query_duration_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The scan server's p99 is above 250 ms.

      - alert: TpirRelayOverloaded
        # A new reader is refused before it sends a query.
        expr: >-
          sum without (outcome) (rate(tpir_relay_queries_total{outcome="overloaded"}[5m]))
          / sum without (outcome) (rate(tpir_relay_queries_total[5m])) > 0.01
          or avg_over_time(tpir_admitted_ratio{role="relay"}[5m]) < 0.99
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The relay refuses more than 1% of its queries or new readers.

      - alert: TpirRelaySlow
        expr: histogram_quantile(0.99, rate(tpir_relay_query_duration_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The relay's p99 is above 250 ms.

      - alert: TpirRelayLacksOperators
        expr: tpir_relay_usable_operators < 7
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The relay cannot use every operator.

      - alert: TpirRelaySuspectsOperator
        expr: max_over_time(tpir_relay_operator_suspected[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: The operator failed the relay's audit of a wrong row.

      - alert: TpirScanCheckFailed
        expr: increase(tpir_scan_check_failures_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: The matrix failed a known-answer check. Suspect the host's memory.

      - alert: TpirScanDeviceFailed
        expr: increase(tpir_scan_device_errors_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: The GPU failed. The server may be scanning on its CPU, with a fraction of its capacity.

      - alert: TpirMirrorIsolated
        expr: count without (source) (rate(tpir_mirror_pull_failures_total[2m]) > 0) >= 6
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The mirror cannot pull from most of its sources.

      - alert: TpirTableDamaged
        # Damage that a start finds is counted before the first scrape, so the series shows no increase.
        expr: max_over_time(tpir_mirror_damaged_tables[1h]) > 0 or max_over_time(tpir_publisher_table_damage_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: The stored table was damaged. Suspect the disk.

      - alert: TpirTableSuperseded
        expr: tpir_mirror_superseded_tables > 0
        labels: { severity: warning }
        annotations:
          summary: The mirror has kept a table with edits that a publisher recovery discarded. Tell the owner.

      - alert: TpirPublisherHasNoLeader
        # A replica that is down exports nothing, and an operator's Prometheus has no publisher targets at all.
        expr: >-
          (count by (job) (up{service="publisher"}) or count by (job) (last_over_time(tpir_publisher_is_leader[1d])))
          unless max by (job) (tpir_publisher_is_leader) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No publisher replica accepts edits.

      - alert: TpirPublisherHasNoMargin
        # A replica that is cut off from the leader stays ready.
        expr: >-
          min by (job) (sum by (job) (tpir_ready{role="publisher"})
          or (tpir_publisher_connected_replicas and tpir_publisher_is_leader == 1))
          <= floor(max by (job) (tpir_publisher_replicas) / 2) + 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Edits stop if another publisher replica stops or restarts.

      - alert: TpirPublisherDiskStalled
        expr: max_over_time(tpir_publisher_disk_stalled[10m]) == 1
        labels: { severity: warning }
        annotations:
          summary: A write to the publisher's data directory did not complete in time.

      - alert: TpirPublisherDiskFull
        expr: tpir_publisher_disk_full == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The replica's disk is so full that it refuses every edit while it leads.

      - alert: TpirEditsNotAcknowledged
        expr: rate(tpir_publisher_api_requests_total{status="504"}[5m]) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Edits time out waiting for mirror receipts.

      - alert: TpirEditsStopped
        # Neither condition depends on how long editors wait for a reply.
        expr: >-
          (tpir_publisher_missing_mirrors > 0
          or min_over_time(tpir_publisher_version[1m]) > tpir_publisher_acknowledged_version)
          and tpir_publisher_is_leader == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Too few mirrors reach the leader, or store its newest version.

      - alert: TpirVersionForged
        # The window covers the time between the scrapes of two targets, in which a genuine version may appear.
        expr: >-
          max(min_over_time(tpir_relay_version[1m]) or min_over_time(tpir_probe_newest_version[1m]))
          > max(tpir_publisher_version and tpir_publisher_is_leader == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Operators serve a validly signed version that the leader does not have.

      - alert: TpirLookupsRefused
        expr: avg_over_time(tpir_probe_lookups_refused[5m]) > 0.5
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Most probe rounds find that readers are refused.

      - alert: TpirNoFallback
        expr: tpir_probe_fallback_refused == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The direct path refuses readers, so they depend on the relays.

      - alert: TpirEndpointShared
        expr: max_over_time(tpir_probe_endpoint_fault{fault="shared"}[1h]) == 1
        labels: { severity: critical }
        annotations:
          summary: The endpoint's server is also that of another operator or of a relay.

      - alert: TpirEndpointLying
        expr: max_over_time(tpir_probe_endpoint_fault{fault="lying"}[1h]) == 1
        labels: { severity: critical }
        annotations:
          summary: The endpoint sent a reply that contradicts the signed table.

      - alert: TpirEndpointFaulty
        expr: avg_over_time(tpir_probe_endpoint_fault{fault!~"lying|shared"}[10m]) > 0.5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The endpoint is down, failing, lagging or slow, or its certificate is expiring, in most probe rounds.

      - alert: TpirClientConfigOutdated
        expr: tpir_probe_config_outdated == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The owner has changed operators since the probe's client.toml was written.

      - alert: TpirProbeStalled
        expr: time() - tpir_probe_completion_timestamp_seconds > 600
        labels: { severity: warning }
        annotations:
          summary: The probe has completed no round for 10 minutes.
