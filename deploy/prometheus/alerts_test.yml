# For 'promtool test rules'. One Prometheus watches a farm that is in trouble, and its healthy mirror.
rule_files: [alerts.yml]

tests:
  - name: a healthy cluster silences no alert of another
    interval: 1m
    input_series:
      - {series: 'realmfs_group_leader{cluster="farm", group="0"}', values: 0x900}
      - {series: 'realmfs_group_leader{cluster="mirror", group="0"}', values: 1x900}
      - {series: 'realmfs_cluster_last_backup_timestamp_seconds{cluster="farm"}', values: 0x900}
      - {series: 'realmfs_cluster_last_backup_timestamp_seconds{cluster="mirror"}', values: 50000x900}
      - {series: 'realmfs_store_free_bytes{cluster="farm"}', values: 5x900}
      - {series: 'realmfs_store_free_bytes{cluster="mirror"}', values: 60x900}
      - {series: 'realmfs_store_capacity_bytes{cluster="farm"}', values: 100x900}
      - {series: 'realmfs_store_capacity_bytes{cluster="mirror"}', values: 100x900}
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 14h
        exp_samples:
          - {labels: '{alertname="RealmfsNoLeader", cluster="farm"}', value: 1}
          - {labels: '{alertname="RealmfsBackupIsOld", cluster="farm"}', value: 1}
          - {labels: '{alertname="RealmfsSpaceIsLow", cluster="farm"}', value: 1}

  - name: slow repair is reported after half an hour
    interval: 1m
    input_series:
      - {series: 'realmfs_store_missing_copies{instance="slow"}', values: 0x59 7x40}
      - {series: 'realmfs_store_missing_copies{instance="busy"}', values: 7x79 0 7x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="RealmfsRepairIsSlow", alertstate="firing"})
        eval_time: 92m
        exp_samples:
          - {labels: '{instance="slow"}', value: 1}
