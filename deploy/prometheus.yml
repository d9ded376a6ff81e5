# Scrapes `ledgerline dev --metrics-base-port 9500`. For a real cluster, list its nodes' --metrics ports.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: ledgerline
    static_configs:
      - targets: [127.0.0.1:9500, 127.0.0.1:9501, 127.0.0.1:9502, 127.0.0.1:9503, 127.0.0.1:9504]
