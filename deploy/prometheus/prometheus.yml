# Each organisation scrapes its own nodes. The alert rules expect the job name "tpir".
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tpir
    static_configs:
      - targets: ["127.0.0.1:9701", "127.0.0.1:9702"]
      # The owner lists every publisher replica instead, with this label:
      # - targets: ["10.0.0.1:9700", "10.0.0.2:9700", "10.0.0.3:9700", "10.0.0.4:9700", "10.0.0.5:9700"]
      #   labels: { service: publisher }
      # And its relays and its `tpir probe`:
      # - targets: ["10.0.1.11:9703", "10.0.1.12:9703", "127.0.0.1:9710"]
