# Prometheus alert rules. They expect the nodes' --metrics ports in a job called "ledgerline", with
# one job for each cluster. Only the controller exports ledgerline_cluster_*, and it moves.
groups:
  - name: ledgerline
    rules:
      - alert: LedgerlineUnavailable
        expr: absent(ledgerline_cluster_available{job="ledgerline"} == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Transactions cannot commit. `ledgerline status` says what the cluster is waiting for.

      - alert: LedgerlineCannotLoseAMachine
        expr: max by (job) (ledgerline_cluster_failures_survivable) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: One more failure may stop commits or lose data. Bring machines back, or add some.

      - alert: LedgerlineRedundancyReduced
        expr: max by (job) (ledgerline_cluster_failures_survivable) == 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: The cluster can survive only one more failure, and is not healing by itself.

      - alert: LedgerlineLogsPinned
        expr: max by (job) (ledgerline_cluster_irreplaceable) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No machine has room to replace a dead one. The logs will grow until commits stop. See `ledgerline status`.

      - alert: LedgerlineKeysLocked
        expr: max by (job) (ledgerline_cluster_locked_ranges) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: A restore or an import keeps applications out of some keys, and may have died. See `ledgerline restore status`.

      - alert: LedgerlineBackupBehind
        expr: max by (job) (ledgerline_cluster_backup_behind * ledgerline_cluster_backup_restorable + ledgerline_cluster_backup_failing) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The backup is failing, or is more than ten seconds old. `ledgerline backup status` says why.

      - alert: LedgerlineBackupEmpty
        expr: max by (job) (ledgerline_cluster_backup_running - ledgerline_cluster_backup_restorable) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The backup can restore nothing until its first snapshot is complete. A higher `--snapshot-rate` hastens that.

      - alert: LedgerlineBackupGap
        expr: max by (job) (ledgerline_cluster_backup_gaps) > max by (job) (min_over_time(ledgerline_cluster_backup_gaps[1h]))
        labels: {severity: ticket}
        annotations:
          summary: The backup has mended itself, but a stretch of the past cannot be restored. `ledgerline backup verify` says which.

      - alert: LedgerlineStandbyBehind
        expr: max by (job) (ledgerline_standby_lag_seconds) > 10 or max by (job) (ledgerline_standby_stalled) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The standby is over ten seconds behind, or gets nothing. `ledgerline standby status` says why.

      - alert: LedgerlineSiteUnready
        expr: max by (job) (ledgerline_cluster_site_unready) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: This site cannot take over, because it has stopped or is being seeded. See `ledgerline standby status`.

      - alert: LedgerlineStandIns
        expr: max by (job) (ledgerline_cluster_fallback_servers) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: Nodes that are meant for the commit pipeline hold data. Add a machine for storage.

      - alert: LedgerlineNodeDown
        expr: up{job="ledgerline"} == 0 or ledgerline_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready. Its /ready and its log say why."

      - alert: LedgerlineDiskFailing
        expr: ledgerline_disk_failing == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot write its disk. Free space, or replace the machine."

      - alert: LedgerlineDiskFilling
        expr: ledgerline_disk_free_bytes < 2 * 1024 ^ 3 or predict_linear(ledgerline_disk_free_bytes[1h], 6 * 3600) < 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The disk of {{ $labels.instance }} will soon be full. Add nodes, or clear data.

      - alert: LedgerlineCertificateExpiring
        expr: min by (job) (ledgerline_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: A node's certificate expires within 30 days. Renew it, and the clients' too.

      - alert: LedgerlineRecoveringOften
        expr: sum by (job) (increase(ledgerline_recoveries_total[10m])) > 5
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Recoveries keep happening. `ledgerline status --json` gives the reason for each.

      - alert: LedgerlineThrottled
        expr: max by (job) (avg_over_time(ledgerline_cluster_throttled[5m])) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Transactions are being slowed. `ledgerline status` says by what.

      - alert: LedgerlineStorageLagging
        expr: max by (job, node) (ledgerline_cluster_storage_lag_seconds) > 3
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is too far behind to serve reads. Check its disk and processor."

      - alert: LedgerlineUpgradeNotFinalized
        expr: max by (job) (ledgerline_cluster_upgrading) == 1 and max by (job) (ledgerline_cluster_upgrading offset 7d) == 1
        labels: {severity: ticket}
        annotations:
          summary: An upgrade began a week ago. Finalize it or roll it back. `ledgerline upgrade status` says how far it is.

      - alert: LedgerlineCommitsSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(ledgerline_stage_seconds_bucket{stage="commit"}[5m]))) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: One commit in a hundred takes over 100 ms. ledgerline_stage_seconds shows in which stage.

      - alert: LedgerlineManyConflicts
        expr: sum by (job) (rate(ledgerline_commits_total{outcome="conflict"}[5m])) > 10 + 0.25 * sum by (job) (rate(ledgerline_commits_total[5m]))
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Over a quarter of commits conflict. `ledgerline status` names the hot keys.
