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
      - files: [targets*.json]
    # Give each cluster a file, such as targets-mirror.json. The alerts tell clusters apart by this label.
    relabel_configs:
      - source_labels: [cluster, __meta_filepath]
        regex: ';(?:.*/)?(.*)\.json'
        target_label: cluster
