# Each rule takes the better word of the consoles that are scraped, so one that is cut off raises no alarm by itself.
groups:
  - name: ledgerline
    rules:
      - alert: LedgerlineUnreachable
        expr: >-
          max by (job) (up{job=~"ledgerline.*"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No console of {{ $labels.job }} can be scraped, so no other alert can fire."
          runbook: docs/runbook.md#look
      - alert: LedgerlineCommitsForgotten
        expr: >-
          max by (job) (ledgerline_cluster_losses) > 0 or max by (job) (ledgerline_sequencer_history_lost) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} has forgotten commits, and takes no more."
          runbook: docs/runbook.md#commits-have-been-forgotten
      - alert: LedgerlineQuorumLost
        expr: >-
          max by (job, role) (ledgerline_cluster_ready_replicas) < 2
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "A {{ $labels.role }} group has fewer than two ready replicas."
          runbook: docs/runbook.md#lost-quorum
      - alert: LedgerlineReplicaLost
        expr: >-
          max by (job, node, role, machine) (ledgerline_answering) == 0
          and max by (job, node, role, machine) (ledgerline_needed) == 1
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.role }} {{ $labels.node }} on {{ $labels.machine }} does not answer."
          runbook: docs/runbook.md#replace-a-machine
      - alert: LedgerlineUnderReplicated
        expr: >-
          max by (job, role) (ledgerline_cluster_ready_replicas) < 3
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A {{ $labels.role }} group has lacked a replica for ten minutes."
          runbook: docs/runbook.md#replace-a-machine
      - alert: LedgerlineStandbyBehind
        expr: >-
          min by (job) (ledgerline_standby_lag_milliseconds) > 60000
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The standby {{ $labels.job }} is over a minute behind its source."
          runbook: docs/runbook.md#lose-a-region
      - alert: LedgerlineSealed
        expr: >-
          max by (job) (ledgerline_cluster_sealed) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} has stopped for its standby, and takes no commits."
          runbook: docs/runbook.md#lose-a-region
      - alert: LedgerlineSinglePoint
        expr: >-
          min by (job) (ledgerline_cluster_single_points) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The loss of one machine or zone would stop {{ $labels.job }}. `ledgerline status` names it."
          runbook: docs/runbook.md#lose-a-zone
      - alert: LedgerlineSlowDisk
        expr: >-
          min by (job) (ledgerline_cluster_slow_disks) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A log of {{ $labels.job }} is on a slow disk, and there is no machine to move it to."
          runbook: docs/runbook.md#replace-a-machine
      - alert: LedgerlineLaggard
        expr: >-
          min by (job, node, role, machine) (ledgerline_lag_milliseconds) > 2000
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.role }} {{ $labels.node }} on {{ $labels.machine }} is more than 2 s behind."
          runbook: docs/runbook.md#size
      - alert: LedgerlineWritesThrottled
        expr: >-
          max by (job) (ledgerline_sequencer_throttled) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Writes to a range wait, because two of its replicas are behind."
          runbook: docs/runbook.md#size
      - alert: LedgerlineDiskFilling
        expr: >-
          min by (job, machine) (ledgerline_storage_disk_free_bytes / ledgerline_storage_disk_total_bytes
          or ledgerline_log_disk_free_bytes / ledgerline_log_disk_total_bytes) < 0.15
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.machine }} has less than 15% free."
          runbook: docs/runbook.md#disks
      - alert: LedgerlineDiskFullSoon
        expr: >-
          min by (job, machine) (predict_linear(ledgerline_storage_disk_room_bytes[1h], 6 * 3600)
          or predict_linear(ledgerline_log_disk_free_bytes[1h], 6 * 3600)) <= 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "At this rate the disk of {{ $labels.machine }} has no room within six hours."
          runbook: docs/runbook.md#disks
      - alert: LedgerlineCorruption
        expr: >-
          max by (job, node, machine) (increase(ledgerline_storage_corruptions_total[1h]) > 0
          or (ledgerline_storage_corruptions_total unless ledgerline_storage_corruptions_total offset 1h)) > 0
        labels: {severity: warning}
        annotations:
          summary: "Storage {{ $labels.node }} on {{ $labels.machine }} has found its files corrupt."
          runbook: docs/runbook.md#damaged-files
      - alert: LedgerlineOverloaded
        expr: >-
          max by (job) (sum by (job, instance) (rate(ledgerline_gateway_admission_refusals_total[1m]))) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Gateways are turning transactions away."
          runbook: docs/runbook.md#size
      - alert: LedgerlineSlowCommits
        expr: >-
          max by (job) (histogram_quantile(0.99,
            sum by (job, instance, le) (rate(ledgerline_gateway_commit_microseconds_bucket[2m])))) > 100000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "One commit in a hundred takes more than 100 ms."
          runbook: docs/runbook.md#look
      - alert: LedgerlineCommitsFell
        expr: >-
          max by (job) (sum by (job, instance) (rate(ledgerline_gateway_commits_total[1m])))
          < 0.1 * (max by (job) (sum by (job, instance) (rate(ledgerline_gateway_commits_total[10m] offset 1m))) > 1)
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} commits less than a tenth of what it did in the last ten minutes."
          runbook: docs/runbook.md#look
      - alert: LedgerlineSessionsBlocked
        expr: >-
          max by (job) (sum by (job, instance) (ledgerline_gateway_blocked_sessions)) >= 3
          and max by (job) (ledgerline_gateway_longest_lock_wait_milliseconds) > 5000
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} sessions of {{ $labels.job }} wait for locks. `ledgerline status` names the holder."
          runbook: docs/runbook.md#sessions
      # A standby and a sealed cluster have no commits of their own to back up.
      - alert: LedgerlineNoBackup
        expr: >-
          max by (job) (ledgerline_cluster_continuous_backups) == 0
          unless max by (job) (ledgerline_standby_lag_milliseconds + ledgerline_cluster_sealed) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} has had no continuous backup for an hour."
          runbook: docs/backup.md
      - alert: LedgerlineMachineStarved
        expr: >-
          avg by (job, machine) (ledgerline_machine_lateness_microseconds) >= 400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.machine }} is starved of processor time by its host."
          runbook: docs/runbook.md#a-starved-machine
      - alert: LedgerlineLogFailing
        expr: >-
          max by (job, machine) (ledgerline_stderr_is_failing) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The log of {{ $labels.machine }} is stalled or has lost lines, so audited changes may be refused there."
          runbook: docs/audit.md#when-the-log-cannot-be-written
      - alert: LedgerlineOldSnapshot
        expr: >-
          max by (job) (ledgerline_storage_oldest_snapshot_seconds) > 6 * 3600
        labels: {severity: warning}
        annotations:
          summary: "A snapshot has been in use for six hours, and keeps old files on disk."
          runbook: docs/runbook.md#long-snapshots
      - alert: LedgerlineSlotBehind
        expr: >-
          max by (job, slot) (ledgerline_slot_lag_seconds) > 300
        labels: {severity: critical}
        annotations:
          summary: "The backup or subscription {{ $labels.slot }} has stored nothing of the last five minutes."
          runbook: docs/backup.md#when-it-stops
