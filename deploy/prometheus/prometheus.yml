# A whole configuration for Prometheus. Put alerts.yml and targets.json beside it.
# 'realmfs up' writes such a file, DIR/run/targets.json; docs/monitoring.md shows one.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: realmfs
    file_sd_configs:
      - files: [targets.json]
