# docs/monitoring.md says what to do about each. They expect every node to be scraped
# under the job "realmfs", with the label kind: meta, store, mount or mirror, and the label cluster.
groups:
  - name: realmfs
    rules:
      - alert: RealmfsNoLeader
        expr: max by (cluster, group) (realmfs_group_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Raft group {{ $labels.group }} has no leader, so clients wait."

      - alert: RealmfsMetaDown
        expr: up{job="realmfs", kind="meta"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Meta node {{ $labels.instance }} does not answer."

      # From the timeline, which also knows of a store that runs but is cut off.
      - alert: RealmfsStoreDown
        expr: max by (cluster, address) (realmfs_cluster_store_down) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The store at {{ $labels.address }} is silent."

      - alert: RealmfsRecoveryPending
        expr: realmfs_cluster_recovery_pending == 1
        labels: {severity: warning}
        annotations:
          summary: "Metadata may have been lost, and the stores delete nothing until an operator accepts that."

      # The shipped timer has then failed twice. A cluster that has no backup reports the time 0.
      - alert: RealmfsBackupIsOld
        expr: time() - max by (cluster) (realmfs_cluster_last_backup_timestamp_seconds) > 13 * 3600
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The metadata has no backup from the last 13 hours."

      - alert: RealmfsMirrorLags
        expr: realmfs_mirror_lag_seconds > 3600
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The mirror at {{ $labels.instance }} is {{ $value | humanizeDuration }} behind."

      - alert: RealmfsMirrorDown
        expr: up{job="realmfs", kind="mirror"} == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The mirror at {{ $labels.instance }} does not answer, so its copy is getting old."

      - alert: RealmfsNodeNotReady
        expr: realmfs_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.kind }} {{ $labels.instance }} runs but cannot work; its /readyz says why."

      # Under load a few copies are always a moment late.
      - alert: RealmfsRepairIsSlow
        expr: realmfs_store_missing_copies > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Store {{ $labels.instance }} has lacked copies for half an hour, and now lacks {{ $value }}."

      - alert: RealmfsDiskDamaged
        expr: increase(realmfs_store_damaged_copies_total[1h]) > 0 or realmfs_meta_disk_damaged == 1
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.kind }} {{ $labels.instance }} has returned wrong bytes."

      - alert: RealmfsReplicasDisagree
        expr: realmfs_group_disagrees == 1
        labels: {severity: critical}
        annotations:
          summary: "Meta {{ $labels.instance }} has other records of group {{ $labels.group }} than its peers. 'realmfs status' says what to do."

      - alert: RealmfsSpaceIsLow
        expr: sum by (cluster) (realmfs_store_free_bytes) / sum by (cluster) (realmfs_store_capacity_bytes) < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the stores' space is free."

      - alert: RealmfsStoreFull
        expr: realmfs_store_full == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Store {{ $labels.instance }} is full."

      - alert: RealmfsMetaNearlyFull
        expr: realmfs_meta_disk_nearly_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of meta {{ $labels.instance }} is nearly full."

      - alert: RealmfsSavesAreSlow
        expr: max by (cluster) (realmfs_cluster_save_p99_seconds) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The slowest 1% of saves take over {{ $value | humanizeDuration }}."

      - alert: RealmfsClientStuck
        expr: max by (cluster) (realmfs_cluster_stuck_clients) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} clients have lost writes, and refuse changes."

      - alert: RealmfsCredentialExpires
        expr: min by (cluster) (realmfs_cluster_credential_expiry_seconds) < 7 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A credential that is in use expires in {{ $value | humanizeDuration }}."
