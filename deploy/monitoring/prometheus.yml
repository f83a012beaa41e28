# Scrapes a Ledgerline cluster. One console gives every process's metrics, so two are enough.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: ledgerline
    scheme: https
    tls_config:
      ca_file: authority.pem
    authorization:
      credentials_file: metrics-token
    static_configs:
      - targets: ["db1:8432", "db2:8432"]
