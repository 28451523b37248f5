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
