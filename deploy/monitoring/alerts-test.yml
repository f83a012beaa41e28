# promtool test rules alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a lost replica, a laggard and a filling disk each fire, but not a spare or the word of one console alone
    interval: 15s
    input_series:
      - {series: 'ledgerline_answering{job="l",instance="a",node="n1",role="journal",machine="db1"}', values: 1 0x8}
      - {series: 'ledgerline_needed{job="l",instance="a",node="n1",role="journal",machine="db1"}', values: 1x9}
      - {series: 'ledgerline_answering{job="l",instance="a",node="n2",role="storage",machine="db2"}', values: 0x9}
      - {series: 'ledgerline_needed{job="l",instance="a",node="n2",role="storage",machine="db2"}', values: 0x9}
      - {series: 'ledgerline_answering{job="l",instance="a",node="n3",role="storage",machine="db3"}', values: 1x9}
      - {series: 'ledgerline_answering{job="l",instance="b",node="n3",role="storage",machine="db3"}', values: 0x9}
      - {series: 'ledgerline_needed{job="l",instance="a",node="n3",role="storage",machine="db3"}', values: 1x9}
      - {series: 'ledgerline_lag_milliseconds{job="l",instance="a",node="n3",role="storage",machine="db3"}', values: 5 3000+1000x8}
      - {series: 'ledgerline_storage_disk_free_bytes{job="l",instance="a",node="n3",machine="db3"}', values: 20 14-1x8}
      - {series: 'ledgerline_storage_disk_total_bytes{job="l",instance="a",node="n3",machine="db3"}', values: 100x9}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 15s, exp_samples: []}
      - expr: count by (alertname, machine) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="LedgerlineReplicaLost",machine="db1"}', value: 1}
          - {labels: '{alertname="LedgerlineLaggard",machine="db3"}', value: 1}
          - {labels: '{alertname="LedgerlineDiskFilling",machine="db3"}', value: 1}
  - name: a seal fires at once
    interval: 15s
    input_series:
      - {series: 'ledgerline_cluster_sealed{job="l",instance="a"}', values: 0 0 1 1}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 15s, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30s
        exp_samples:
          - {labels: '{alertname="LedgerlineSealed"}', value: 1}
  - name: a lock that stops every commit fires two alerts, and a lone waiter or a quiet cluster none
    interval: 15s
    input_series:
      - {series: 'ledgerline_gateway_commits_total{job="l",instance="a",node="n1"}', values: 0+3000x48 144000x12}
      - {series: 'ledgerline_gateway_blocked_sessions{job="l",instance="a",node="n1"}', values: 1x48 20x12}
      - {series: 'ledgerline_gateway_longest_lock_wait_milliseconds{job="l",instance="a",node="n1"}', values: 9000x61}
      - {series: 'ledgerline_gateway_commits_total{job="quiet",instance="b",node="n1"}', values: 0+3x48 144x12}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 12m, exp_samples: []}
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 12m15s
        exp_samples:
          - {labels: '{alertname="LedgerlineSessionsBlocked",job="l"}', value: 1}
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 13m30s
        exp_samples:
          - {labels: '{alertname="LedgerlineSessionsBlocked",job="l"}', value: 1}
          - {labels: '{alertname="LedgerlineCommitsFell",job="l"}', value: 1}
  - name: a missing backup fires after an hour, but not on a standby
    interval: 1m
    input_series:
      - {series: 'ledgerline_cluster_continuous_backups{job="l",instance="a"}', values: 0x70}
      - {series: 'ledgerline_cluster_continuous_backups{job="saved",instance="b"}', values: 1x70}
      - {series: 'ledgerline_cluster_continuous_backups{job="standby",instance="c"}', values: 0x70}
      - {series: 'ledgerline_standby_lag_milliseconds{job="standby",instance="c"}', values: 900x70}
      - {series: 'ledgerline_cluster_sealed{job="standby",instance="c"}', values: 0x70}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 59m, exp_samples: []}
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 61m
        exp_samples:
          - {labels: '{alertname="LedgerlineNoBackup",job="l"}', value: 1}
