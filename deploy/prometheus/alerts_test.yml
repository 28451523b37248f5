# Run with `promtool test rules`. In each case the series labelled "faulty" alerts and the "healthy" one does not.
rule_files:
  - alerts.yml

tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="tpir",instance="faulty"}', values: "0+0x20" }
      - { series: 'up{job="tpir",instance="healthy"}', values: "1+0x20" }
    alert_rule_test:
      - alertname: TpirNodeDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, job: tpir, severity: warning }
            exp_annotations:
              summary: The node does not answer scrapes.

  - interval: 1m
    input_series:
      - { series: 'tpir_ready{instance="faulty"}', values: "0+0x20" }
      - { series: 'tpir_ready{instance="healthy"}', values: "1+0x20" }
    alert_rule_test:
      - alertname: TpirNodeNotReady
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: The node is running but has not caught up.

  - interval: 1m
    input_series:
      - { series: 'tpir_ready{role="scan",operator="faulty"}', values: "0+0x20" }
      - { series: 'tpir_ready{role="scan",operator="stopped"}', values: "1+0x5 stale" }
      - { series: 'tpir_ready{role="scan",operator="healthy",instance="a"}', values: "0+0x20" }
      - { series: 'tpir_ready{role="scan",operator="healthy",instance="b"}', values: "1+0x20" }
    alert_rule_test:
      - alertname: TpirOperatorNotServing
        eval_time: 20m
        exp_alerts:
          - exp_labels: { operator: faulty, severity: critical }
            exp_annotations:
              summary: No scan server of this operator answers lookups.
          - exp_labels: { operator: stopped, severity: critical }
            exp_annotations:
              summary: No scan server of this operator answers lookups.

  - interval: 1m
    input_series:
      - { series: 'tpir_certificate_expiry_timestamp_seconds{instance="faulty"}', values: "86400+0x20" }
      - { series: 'tpir_certificate_expiry_timestamp_seconds{instance="healthy"}', values: "8640000+0x20" }
    alert_rule_test:
      - alertname: TpirCertificateExpiring
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: A certificate expires within 14 days.

  - interval: 1m
    input_series:
      - { series: 'tpir_connections_rejected_total{instance="faulty"}', values: "0+10x20" }
      - { series: 'tpir_connections_rejected_total{instance="healthy"}', values: "5+0x20" }
    alert_rule_test:
      - alertname: TpirConnectionsRejected
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: The node is at max_connections, or overloaded.

  - interval: 1m
    input_series:
      - { series: 'tpir_scan_queries_total{instance="faulty",outcome="overloaded"}', values: "0+50x20" }
      - { series: 'tpir_scan_queries_total{instance="faulty",outcome="answered"}', values: "0+1000x20" }
      - { series: 'tpir_scan_queries_total{instance="healthy",outcome="overloaded"}', values: "0+1x20" }
      - { series: 'tpir_scan_queries_total{instance="healthy",outcome="answered"}', values: "0+1000x20" }
    alert_rule_test:
      - alertname: TpirScanOverloaded
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, severity: critical }
            exp_annotations:
              summary: The scan server sheds more than 1% of its queries.

  - interval: 1m
    input_series:
      - { series: 'tpir_scan_relayed_queries_total{instance="faulty",outcome="answered"}', values: "0+90x20" }
      - { series: 'tpir_scan_relayed_queries_total{instance="faulty",outcome="overloaded"}', values: "0+10x20" }
      - { series: 'tpir_scan_relayed_queries_total{instance="healthy",outcome="answered"}', values: "0+100x20" }
    alert_rule_test:
      - alertname: TpirScanOverloaded
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, severity: critical }
            exp_annotations:
              summary: The scan server sheds more than 1% of its queries.

  - interval: 1m
    input_series:
      - { series: 'tpir_admitted_ratio{instance="faulty",role="scan"}', values: "0.9+0x20" }
      - { series: 'tpir_admitted_ratio{instance="healthy",role="scan"}', values: "1+0x18 0.5 1" }
    alert_rule_test:
      - alertname: TpirScanOverloaded
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, role: scan, severity: critical }
            exp_annotations:
              summary: The scan server sheds more than 1% of its queries.

  - interval: 1m
    input_series:
      - { series: 'tpir_scan_query_duration_seconds_bucket{instance="faulty",le="0.25"}', values: "0+90x20" }
      - { series: 'tpir_scan_query_duration_seconds_bucket{instance="faulty",le="0.5"}', values: "0+100x20" }
      - { series: 'tpir_scan_query_duration_seconds_bucket{instance="faulty",le="+Inf"}', values: "0+100x20" }
      - { series: 'tpir_scan_query_duration_seconds_bucket{instance="healthy",le="0.25"}', values: "0+100x20" }
      - { series: 'tpir_scan_query_duration_seconds_bucket{instance="healthy",le="0.5"}', values: "0+100x20" }
      - { series: 'tpir_scan_query_duration_seconds_bucket{instance="healthy",le="+Inf"}', values: "0+100x20" }
    alert_rule_test:
      - alertname: TpirScanSlow
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: The scan server's p99 is above 250 ms.

  - interval: 1m
    input_series:
      - { series: 'tpir_relay_queries_total{instance="faulty",outcome="answered"}', values: "0+90x20" }
      - { series: 'tpir_relay_queries_total{instance="faulty",outcome="overloaded"}', values: "0+10x20" }
      - { series: 'tpir_relay_queries_total{instance="healthy",outcome="answered"}', values: "0+1000x20" }
      - { series: 'tpir_relay_queries_total{instance="healthy",outcome="overloaded"}', values: "0+1x20" }
      - { series: 'tpir_relay_query_duration_seconds_bucket{instance="faulty",le="0.25"}', values: "0+90x20" }
      - { series: 'tpir_relay_query_duration_seconds_bucket{instance="faulty",le="0.5"}', values: "0+100x20" }
      - { series: 'tpir_relay_query_duration_seconds_bucket{instance="faulty",le="+Inf"}', values: "0+100x20" }
      - { series: 'tpir_relay_query_duration_seconds_bucket{instance="healthy",le="0.25"}', values: "0+100x20" }
      - { series: 'tpir_relay_query_duration_seconds_bucket{instance="healthy",le="+Inf"}', values: "0+100x20" }
      - { series: 'tpir_relay_usable_operators{instance="faulty"}', values: "6+0x20" }
      - { series: 'tpir_relay_usable_operators{instance="healthy"}', values: "7+0x18 6 6" }
      - { series: 'tpir_relay_operator_suspected{operator="faulty"}', values: "0+0x10 1 0+0x9" }
      - { series: 'tpir_relay_operator_suspected{operator="healthy"}', values: "0+0x20" }
      - { series: 'tpir_probe_fallback_refused{instance="faulty"}', values: "1+0x20" }
      - { series: 'tpir_probe_fallback_refused{instance="healthy"}', values: "0+0x18 1 1" }
    alert_rule_test:
      - alertname: TpirNoFallback
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: The direct path refuses readers, so they depend on the relays.
      - alertname: TpirRelaySuspectsOperator
        eval_time: 20m
        exp_alerts:
          - exp_labels: { operator: faulty, severity: warning }
            exp_annotations:
              summary: The operator failed the relay's audit of a wrong row.
      - alertname: TpirRelayOverloaded
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, severity: critical }
            exp_annotations:
              summary: The relay refuses more than 1% of its queries or new readers.
      - alertname: TpirRelaySlow
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: The relay's p99 is above 250 ms.
      - alertname: TpirRelayLacksOperators
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: The relay cannot use every operator.

  - interval: 1m
    input_series:
      - { series: 'tpir_scan_check_failures_total{instance="faulty"}', values: "0+0x5 1+0x15" }
      - { series: 'tpir_scan_check_failures_total{instance="healthy"}', values: "0+0x20" }
    alert_rule_test:
      - alertname: TpirScanCheckFailed
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: The matrix failed a known-answer check. Suspect the host's memory.

  - interval: 1m
    input_series:
      - { series: 'tpir_scan_device_errors_total{instance="faulty"}', values: "0+0x5 1+0x15" }
      - { series: 'tpir_scan_device_errors_total{instance="healthy"}', values: "0+0x20" }
    alert_rule_test:
      - alertname: TpirScanDeviceFailed
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, severity: critical }
            exp_annotations:
              summary: The GPU failed. The server may be scanning on its CPU, with a fraction of its capacity.

  - interval: 1m
    input_series:
      - { series: 'tpir_mirror_pull_failures_total{instance="faulty",source="0"}', values: "0+5x20" }
      - { series: 'tpir_mirror_pull_failures_total{instance="faulty",source="1"}', values: "0+5x20" }
      - { series: 'tpir_mirror_pull_failures_total{instance="faulty",source="2"}', values: "0+5x20" }
      - { series: 'tpir_mirror_pull_failures_total{instance="faulty",source="3"}', values: "0+5x20" }
      - { series: 'tpir_mirror_pull_failures_total{instance="faulty",source="4"}', values: "0+5x20" }
      - { series: 'tpir_mirror_pull_failures_total{instance="faulty",source="5"}', values: "0+5x20" }
      - { series: 'tpir_mirror_pull_failures_total{instance="healthy",source="0"}', values: "0+5x20" }
      - { series: 'tpir_mirror_pull_failures_total{instance="healthy",source="1"}', values: "0+5x20" }
      - { series: 'tpir_mirror_pull_failures_total{instance="healthy",source="2"}', values: "0+5x20" }
      - { series: 'tpir_mirror_pull_failures_total{instance="healthy",source="3"}', values: "0+5x20" }
      - { series: 'tpir_mirror_pull_failures_total{instance="healthy",source="4"}', values: "0+5x20" }
      - { series: 'tpir_mirror_pull_failures_total{instance="healthy",source="5"}', values: "0+0x20" }
    alert_rule_test:
      - alertname: TpirMirrorIsolated
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, severity: critical }
            exp_annotations:
              summary: The mirror cannot pull from most of its sources.

  - interval: 1m
    input_series:
      - { series: 'tpir_mirror_damaged_tables{instance="faulty"}', values: "0+0x5 1+0x15" }
      - { series: 'tpir_mirror_damaged_tables{instance="healthy"}', values: "0+0x20" }
    alert_rule_test:
      - alertname: TpirTableDamaged
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: The stored table was damaged. Suspect the disk.

  - interval: 1m
    input_series:
      - { series: 'tpir_publisher_is_leader{job="faulty"}', values: "0+0x20" }
      - { series: 'tpir_publisher_is_leader{job="healthy"}', values: "1+0x20" }
    alert_rule_test:
      - alertname: TpirPublisherHasNoLeader
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: faulty, severity: critical }
            exp_annotations:
              summary: No publisher replica accepts edits.

  - interval: 1m
    input_series:
      - { series: 'tpir_publisher_is_leader{job="stopped"}', values: "1+0x5 stale" }
      - { series: 'up{job="never-scraped",service="publisher"}', values: "0+0x20" }
      - { series: 'up{job="operator"}', values: "0+0x20" }
      - { series: 'up{job="healthy",instance="0",service="publisher"}', values: "0+0x20" }
      - { series: 'tpir_publisher_is_leader{job="healthy",instance="1",service="publisher"}', values: "1+0x20" }
    alert_rule_test:
      - alertname: TpirPublisherHasNoLeader
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: stopped, severity: critical }
            exp_annotations:
              summary: No publisher replica accepts edits.
          - exp_labels: { job: never-scraped, severity: critical }
            exp_annotations:
              summary: No publisher replica accepts edits.

  - interval: 1m
    input_series:
      - { series: 'tpir_publisher_replicas{job="tpir",instance="0"}', values: "5+0x20" }
      - { series: 'tpir_ready{job="tpir",role="publisher",instance="0"}', values: "1+0x20" }
      - { series: 'tpir_ready{job="tpir",role="publisher",instance="1"}', values: "1+0x20" }
      - { series: 'tpir_ready{job="tpir",role="publisher",instance="2"}', values: "1+0x20" }
      - { series: 'tpir_ready{job="tpir",role="publisher",instance="3"}', values: "1+0x10 0+0x10" }
    alert_rule_test:
      - alertname: TpirPublisherHasNoMargin
        eval_time: 10m
      - alertname: TpirPublisherHasNoMargin
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: tpir, severity: critical }
            exp_annotations:
              summary: Edits stop if another publisher replica stops or restarts.

  - interval: 1m
    input_series:
      - { series: 'tpir_publisher_replicas{job="tpir",instance="0"}', values: "3+0x20" }
      - { series: 'tpir_ready{job="tpir",role="publisher",instance="0"}', values: "1+0x20" }
      - { series: 'tpir_ready{job="tpir",role="publisher",instance="1"}', values: "1+0x20" }
      - { series: 'tpir_ready{job="tpir",role="publisher",instance="2"}', values: "1+0x20" }
      - { series: 'tpir_publisher_is_leader{job="tpir",instance="0"}', values: "1+0x20" }
      - { series: 'tpir_publisher_is_leader{job="tpir",instance="1"}', values: "0+0x20" }
      - { series: 'tpir_publisher_connected_replicas{job="tpir",instance="0"}', values: "3+0x10 2+0x10" }
      - { series: 'tpir_publisher_connected_replicas{job="tpir",instance="1"}', values: "0+0x20" }
    alert_rule_test:
      - alertname: TpirPublisherHasNoMargin
        eval_time: 10m
      - alertname: TpirPublisherHasNoMargin
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: tpir, severity: critical }
            exp_annotations:
              summary: Edits stop if another publisher replica stops or restarts.

  - interval: 1m
    input_series:
      - { series: 'tpir_mirror_damaged_tables{instance="mirror"}', values: "1+0x20" }
      - { series: 'tpir_publisher_table_damage_total{instance="publisher"}', values: "1+0x20" }
    alert_rule_test:
      - alertname: TpirTableDamaged
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: mirror, severity: warning }
            exp_annotations:
              summary: The stored table was damaged. Suspect the disk.
          - exp_labels: { instance: publisher, severity: warning }
            exp_annotations:
              summary: The stored table was damaged. Suspect the disk.

  - interval: 1m
    input_series:
      - { series: 'tpir_publisher_disk_full{instance="faulty"}', values: "1+0x20" }
      - { series: 'tpir_publisher_disk_full{instance="healthy"}', values: "0+0x20" }
    alert_rule_test:
      - alertname: TpirPublisherDiskFull
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, severity: critical }
            exp_annotations:
              summary: The replica's disk is so full that it refuses every edit while it leads.

  - interval: 1m
    input_series:
      - { series: 'tpir_publisher_disk_stalled{instance="faulty"}', values: "0+0x15 1 0+0x4" }
      - { series: 'tpir_publisher_disk_stalled{instance="healthy"}', values: "0+0x20" }
    alert_rule_test:
      - alertname: TpirPublisherDiskStalled
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: A write to the publisher's data directory did not complete in time.

  - interval: 1m
    input_series:
      - { series: 'tpir_publisher_api_requests_total{instance="faulty",status="504"}', values: "0+1x20" }
      - { series: 'tpir_publisher_api_requests_total{instance="healthy",status="504"}', values: "1+0x20" }
    alert_rule_test:
      - alertname: TpirEditsNotAcknowledged
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, status: "504", severity: critical }
            exp_annotations:
              summary: Edits time out waiting for mirror receipts.

  - interval: 1m
    input_series:
      - { series: 'tpir_probe_lookups_refused{instance="faulty"}', values: "1+0x20" }
      - { series: 'tpir_probe_lookups_refused{instance="healthy"}', values: "0+0x18 1 0" }
    alert_rule_test:
      - alertname: TpirLookupsRefused
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, severity: critical }
            exp_annotations:
              summary: Most probe rounds find that readers are refused.

  - interval: 1m
    input_series:
      - { series: 'tpir_probe_endpoint_fault{operator="faulty",fault="lying"}', values: "0 1 0+0x18" }
      - { series: 'tpir_probe_endpoint_fault{operator="healthy",fault="lying"}', values: "0+0x20" }
      - { series: 'tpir_probe_endpoint_fault{operator="healthy",fault="slow"}', values: "1+0x20" }
      - { series: 'tpir_probe_endpoint_fault{operator="faulty",fault="shared"}', values: "0 1 0+0x18" }
    alert_rule_test:
      - alertname: TpirEndpointShared
        eval_time: 20m
        exp_alerts:
          - exp_labels: { operator: faulty, fault: shared, severity: critical }
            exp_annotations:
              summary: The endpoint's server is also that of another operator or of a relay.
      - alertname: TpirEndpointLying
        eval_time: 20m
        exp_alerts:
          - exp_labels: { operator: faulty, fault: lying, severity: critical }
            exp_annotations:
              summary: The endpoint sent a reply that contradicts the signed table.

  - interval: 1m
    input_series:
      - { series: 'tpir_probe_endpoint_fault{operator="faulty",fault="lagging"}', values: "0+0x5 1+0x14" }
      - { series: 'tpir_probe_endpoint_fault{operator="healthy",fault="slow"}', values: "0+0x17 1+0x2" }
    alert_rule_test:
      - alertname: TpirEndpointFaulty
        eval_time: 20m
        exp_alerts:
          - exp_labels: { operator: faulty, fault: lagging, severity: warning }
            exp_annotations:
              summary: The endpoint is down, failing, lagging or slow, or its certificate is expiring, in most probe rounds.

  - interval: 1m
    input_series:
      - { series: 'tpir_probe_config_outdated{instance="faulty"}', values: "0+0x5 1+0x14" }
      - { series: 'tpir_probe_config_outdated{instance="healthy"}', values: "0+0x20" }
    alert_rule_test:
      - alertname: TpirClientConfigOutdated
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: The owner has changed operators since the probe's client.toml was written.

  - interval: 1m
    input_series:
      - { series: 'tpir_probe_completion_timestamp_seconds{instance="faulty"}', values: "60+0x20" }
      - { series: 'tpir_probe_completion_timestamp_seconds{instance="healthy"}', values: "0+60x20" }
    alert_rule_test:
      - alertname: TpirProbeStalled
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: The probe has completed no round for 10 minutes.

  - interval: 1m
    input_series:
      - { series: 'tpir_root_serial{instance="faulty"}', values: "1+0x20" }
      - { series: 'tpir_root_serial{instance="healthy"}', values: "1+0x5 2+0x14" }
    alert_rule_test:
      - alertname: TpirRootDocumentOutdated
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, severity: warning }
            exp_annotations:
              summary: Another node holds a newer root document.

  - interval: 1m
    input_series:
      - { series: 'tpir_admitted_ratio{role="relay",instance="faulty"}', values: "0.4+0x20" }
      - { series: 'tpir_admitted_ratio{role="relay",instance="healthy"}', values: "1+0x18 0.4 1" }
      - { series: 'tpir_certificate_revoked{instance="faulty"}', values: "1+0x20" }
      - { series: 'tpir_certificate_revoked{instance="healthy"}', values: "0+0x20" }
    alert_rule_test:
      - alertname: TpirRelayOverloaded
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, role: relay, severity: critical }
            exp_annotations:
              summary: The relay refuses more than 1% of its queries or new readers.
      - alertname: TpirCertificateRevoked
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: faulty, severity: critical }
            exp_annotations:
              summary: The owner has revoked the key that this node uses.

  # Edits flow until minute 10, and each scrape finds the newest ones unacknowledged. A follower reaches no mirror.
  - interval: 15s
    input_series:
      - { series: 'tpir_publisher_is_leader{instance="leader"}', values: "1+0x120" }
      - { series: 'tpir_publisher_version{instance="leader"}', values: "10+10x40 411+0x80" }
      - { series: 'tpir_publisher_acknowledged_version{instance="leader"}', values: "8+10x40 410+0x19 411+0x60" }
      - { series: 'tpir_publisher_missing_mirrors{instance="leader"}', values: "0+0x80 1+0x40" }
      - { series: 'tpir_publisher_is_leader{instance="follower"}', values: "0+0x120" }
      - { series: 'tpir_publisher_missing_mirrors{instance="follower"}', values: "5+0x120" }
    alert_rule_test:
      - { alertname: TpirEditsStopped, eval_time: 10m }
      - alertname: TpirEditsStopped
        eval_time: 14m
        exp_alerts: &stopped_edits
          - exp_labels: { instance: leader, severity: critical }
            exp_annotations:
              summary: Too few mirrors reach the leader, or store its newest version.
      - { alertname: TpirEditsStopped, eval_time: 19m }
      - { alertname: TpirEditsStopped, eval_time: 25m, exp_alerts: *stopped_edits }

  # Until minute 10, the relay is ahead only because it is scraped later than the leader.
  - interval: 15s
    input_series:
      - { series: "tpir_publisher_is_leader", values: "1+0x80" }
      - { series: "tpir_publisher_version", values: "10+10x40 420+0x40" }
      - { series: 'tpir_relay_version{role="relay"}', values: "19+10x40 420+0x40" }
      - { series: 'tpir_probe_newest_version{role="probe"}', values: "0+10x40 421+0x40" }
    alert_rule_test:
      - { alertname: TpirVersionForged, eval_time: 10m }
      - alertname: TpirVersionForged
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: Operators serve a validly signed version that the leader does not have.
