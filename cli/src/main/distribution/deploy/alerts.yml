# Prometheus alerting rules for a scrape job named tiller. See docs/operations.md.
groups:
  - name: tiller
    rules:
      - alert: TillerBrokerDown
        expr: up{job="tiller"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down. Restart no other broker until `tiller cluster status` is healthy."

      # Service discovery may remove the target of a dead broker, which then has no `up` series.
      - alert: TillerBrokerMissing
        expr: absent(up{job="tiller"}) or count(up{job="tiller"}) < max_over_time(count(up{job="tiller"})[1h:1m])
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Fewer brokers are scraped than in the last hour. Unless one was removed, see `tiller cluster status`."

      - alert: TillerCertificateExpiring
        expr: tiller_certificate_remaining_seconds < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days. Run `tiller security renew`."

      - alert: TillerShardWithoutLeader
        expr: tiller_replication_replicas_leaderless > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Shards on {{ $labels.instance }} are unavailable. `tiller cluster status` gives the reason."

      - alert: TillerDiskFilling
        expr: tiller_disk_free_bytes < 12 * 2^30 or predict_linear(tiller_disk_free_bytes[15m], 3600) < 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has under 12 GiB of free disk space, or will have none within an hour."

      # Set the limit to a few backup intervals. The age is -1 until the first backup.
      - alert: TillerBackupOverdue
        expr: >-
          min by (job) (tiller_backup_age_seconds >= 0) > 26 * 3600
          or max by (job) (tiller_backup_age_seconds) < 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: The cluster has no backup from the last day. See docs/backup.md.

      - alert: TillerDiskDamaged
        expr: >-
          tiller_replication_stores_damaged + tiller_replication_stores_replaced_total
          + tiller_replication_wal_batches_damaged_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damaged files since its start. Check its disk."

      - alert: TillerDamageNotRepaired
        expr: tiller_replication_stores_damaged + tiller_replication_replicas_damaged > 0
        for: 2h
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lacks the free space or the healthy replicas to repair its store. See docs/recovery.md."

      - alert: TillerStoreQuarantined
        expr: tiller_replication_stores_quarantined > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a quarantined store. Delete it once `tiller cluster status` is healthy."

      - alert: TillerSendsRefused
        expr: sum by (job) (rate(tiller_sends_overloaded_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Sends are refused because of a depth limit, a full disk or overload.

      - alert: TillerProducerNamesFilling
        expr: max by (job) (tiller_producer_names_max_fill_ratio) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A shard has over 80% of its limit of producer names. See `tiller producer list`, and delete unused ones.

      - alert: TillerShardRolledBack
        expr: sum by (job) (tiller_shards_rolled_back) > 0
        labels: {severity: critical}
        annotations:
          summary: A shard has stopped because its disks were rolled back. Run `tiller cluster recover`.

      - alert: TillerCommitLatencyHigh
        expr: histogram_quantile(0.99, sum by (job, le) (rate(tiller_commit_latency_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The 99th percentile of commit latency is above 100 ms.

      - alert: TillerBacklogGrowing
        expr: >-
          sum by (job) (rate(tiller_messages_committed_total[10m]))
          < 0.8 * sum by (job) (rate(tiller_messages_stored_total[10m]))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Workers commit under 80% of what is stored. See `tiller queue list --sort depth`.

      # This rule needs a job that scrapes /v1/queue-metrics.
      - alert: TillerQueueBackedUp
        expr: max by (job, queue) (tiller_queue_oldest_age_seconds) > 900
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Queue {{ $labels.queue }} has a message that is over 15 minutes old. See `tiller queue show {{ $labels.queue }}`."

      - alert: TillerQueueAboveMaxDepth
        expr: sum by (job) (tiller_queues_above_max_depth) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A queue is above its max_depth, which does not stop a topic's copies. See `tiller queue list --sort depth`.

      - alert: TillerKeysParked
        expr: sum by (job) (tiller_keys_parked_current) > 0
        labels: {severity: warning}
        annotations:
          summary: A failed message blocks its key. See `tiller queue list --parked`.

      - alert: TillerMessagesDeadLettered
        expr: sum by (job) (increase(tiller_messages_dead_lettered_total[15m])) > 0
        labels: {severity: info}
        annotations:
          summary: Messages were moved to a dead-letter queue. See `tiller queue list --sort dead_letters`.

      - alert: TillerQuotaRefusesRequests
        expr: sum by (job) (rate(tiller_quota_refusals_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A quota refuses sends or commits. See `tiller quota list`.

      - alert: TillerLeasesExpiring
        expr: >-
          sum by (job) (rate(tiller_leases_expired_total[5m]))
          > 0.01 * sum by (job) (rate(tiller_messages_committed_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of leases expire. Workers crash, or take longer than their leases.
