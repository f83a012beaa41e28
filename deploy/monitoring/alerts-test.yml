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
