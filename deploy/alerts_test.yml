# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a disk and then the memory run short
    interval: 1m
    input_series:
      - {series: 'rulebook_serving{instance="a1"}', values: 1x9}
      - {series: 'rulebook_disk_room_bytes{instance="a1"}', values: 100x9}
      - {series: 'rulebook_disk_needed_bytes{instance="a1"}', values: 79x2 80x2 50x3}
      - {series: 'rulebook_memory_limit_bytes{instance="a1"}', values: 100x9}
      - {series: 'rulebook_memory_used_bytes{instance="a1"}', values: 84x5 85 10x2}
    promql_expr_test:
      - {eval_time: 2m, expr: 'ALERTS', exp_samples: []}
      - eval_time: 4m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="RulebookDiskShort"}', value: 1}]
      - eval_time: 8m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="RulebookMemoryShort"}', value: 1}]

  - name: the guards on memory and on overwrites are about to refuse new records
    interval: 1m
    input_series:
      - {series: 'rulebook_outgrowing_memory{instance="a1"}', values: 0x2 1x3}
      - {series: 'rulebook_disk_needed_uncompressed_bytes{instance="a1"}', values: 93x2 94x3}
      - {series: 'rulebook_disk_room_bytes{instance="a1"}', values: 100x6}
    promql_expr_test:
      - {eval_time: 2m, expr: 'ALERTS{alertname=~"RulebookDiskShort|RulebookOutgrowingMemory"}', exp_samples: []}
      - eval_time: 5m
        expr: count(ALERTS{alertstate="firing", severity="page", alertname=~"RulebookDiskShort|RulebookOutgrowingMemory"})
        exp_samples: [{labels: '{}', value: 2}]

  - name: an archive's log and overwrites would each fit, but not together
    interval: 1m
    input_series:
      - {series: 'rulebook_disk_short{instance="a1"}', values: 0x2 1x3}
      - {series: 'rulebook_disk_needed_bytes{instance="a1"}', values: 76x6}
      - {series: 'rulebook_disk_needed_uncompressed_bytes{instance="a1"}', values: 41x6}
      - {series: 'rulebook_disk_room_bytes{instance="a1"}', values: 100x6}
    promql_expr_test:
      - {eval_time: 2m, expr: 'ALERTS{alertname="RulebookDiskShort"}', exp_samples: []}
      - eval_time: 5m
        expr: count(ALERTS{alertstate="firing", severity="page", alertname="RulebookDiskShort"})
        exp_samples: [{labels: '{}', value: 1}]

  - name: a site is lost, and then the rest
    interval: 1m
    input_series:
      - {series: 'rulebook_serving{instance="a1"}', values: 1x9 0x5}
      - {series: 'rulebook_peer_reachable{instance="a1", peer="b1"}', values: 1x9 0x5}
      - {series: 'rulebook_peer_reachable{instance="a1", peer="c1"}', values: 1x4 0x10}
      - {series: 'rulebook_spare_voters{instance="a1"}', values: 1x4 0x10}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS', exp_samples: []}
      - eval_time: 8m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="RulebookNoVoterToSpare"}', value: 1}]
      - eval_time: 13m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="RulebookNotServing"}', value: 1}]

  - name: the voters' disks hang, and an observer cannot tell
    interval: 1m
    input_series:
      - {series: 'rulebook_serving{instance="a1"}', values: 1x4 0x4}
      - {series: 'rulebook_peer_reachable{instance="a1", peer="b1"}', values: 1x9}
      - {series: 'rulebook_serving{instance="o1"}', values: 1x9}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS', exp_samples: []}
      - eval_time: 8m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="RulebookNotServing"}', value: 1}]

  - name: two voters are away, and then one
    interval: 1m
    input_series:
      - {series: 'rulebook_serving{instance="a1"}', values: 1x15}
      - {series: 'rulebook_peer_reachable{instance="a1", peer="b1"}', values: 1x15}
      - {series: 'rulebook_spare_voters{instance="a1"}', values: 1x9 2x5}
      - {series: 'rulebook_survives_power_cut{instance="a1"}', values: 0x9 1x5}
    promql_expr_test:
      - eval_time: 8m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="RulebookPowerCutWouldStop"}', value: 1}]
      - {eval_time: 12m, expr: 'ALERTS', exp_samples: []}

  - name: a voter is excused for over an hour, and is readmitted while it still catches up
    interval: 1m
    input_series:
      - {series: 'rulebook_serving{instance="a1"}', values: 1x80}
      - {series: 'rulebook_excused_voters{instance="a1"}', values: 1x69 0x10}
      - {series: 'rulebook_excused_voters{instance="c2"}', values: _x69 1x10}
    promql_expr_test:
      - {eval_time: 55m, expr: 'ALERTS{alertstate="firing"}', exp_samples: []}
      - eval_time: 65m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="RulebookVoterLongExcused"}', value: 1}]
      - {eval_time: 75m, expr: 'ALERTS', exp_samples: []}

  - name: new rules fail calls, and the cluster is overloaded
    interval: 15s
    input_series:
      - {series: 'rulebook_serving{instance="a1"}', values: 1x60}
      - {series: 'rulebook_commands_total{instance="a1", outcome="ok"}', values: 0+1000x60}
      - {series: 'rulebook_commands_total{instance="a1", outcome="failed"}', values: 0+1x20 20+50x39}
      - {series: 'rulebook_refusals_total{instance="a1", code="overloaded"}', values: 0x20 0+5x39}
    promql_expr_test:
      - {eval_time: 5m, expr: 'ALERTS', exp_samples: []}
      - eval_time: 10m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="RulebookRulesFailing"}', value: 1}
          - {labels: '{alertname="RulebookRefusingCalls"}', value: 1}

  - name: a new version declines half of the charges, and as many purchases as ever
    interval: 1m
    input_series:
      - {series: 'rulebook_serving{instance="a1"}', values: 1x40}
      - {series: 'rulebook_method_calls_total{method="charge", version="1", outcome="ok"}', values: 0+950x30}
      - {series: 'rulebook_method_calls_total{method="charge", version="1", outcome="declined"}', values: 0+50x30}
      - {series: 'rulebook_method_calls_total{method="charge", version="2", outcome="ok"}', values: _x30 0+500x10}
      - {series: 'rulebook_method_calls_total{method="charge", version="2", outcome="declined"}', values: _x30 0+500x10}
      - {series: 'rulebook_method_calls_total{method="buy", version="1", outcome="declined"}', values: 0+500x30}
      - {series: 'rulebook_method_calls_total{method="buy", version="2", outcome="declined"}', values: _x30 0+500x10}
    promql_expr_test:
      - {eval_time: 29m, expr: 'ALERTS', exp_samples: []}
      - eval_time: 36m
        expr: count by (alertname, method, version) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="RulebookDeclinesJumped", method="charge", version="2"}', value: 1}]

  - name: a replica that is away has overdue timers; then all have, and one fails
    interval: 1m
    input_series:
      - {series: 'rulebook_serving{instance="a1"}', values: 1x8}
      - {series: 'rulebook_serving{instance="b1"}', values: 0x8}
      - {series: 'rulebook_timer_lag_seconds{instance="a1"}', values: 0x3 1000x4}
      - {series: 'rulebook_timer_lag_seconds{instance="b1"}', values: 2000x3 0x4}
      - {series: 'rulebook_failed_timers{instance="a1"}', values: 0x3 1x4}
    promql_expr_test:
      - {eval_time: 3m, expr: 'ALERTS{alertstate="firing"}', exp_samples: []}
      - eval_time: 6m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="RulebookTimerFailed"}', value: 1}
          - {labels: '{alertname="RulebookTimersBehind"}', value: 1}

  - name: a quota fills, and is raised
    interval: 1m
    input_series:
      - {series: 'rulebook_serving{instance="a1"}', values: 1x12}
      - {series: 'rulebook_quota_used_bytes{instance="a1", quota="receipts"}', values: 0+10x12}
      - {series: 'rulebook_quota_limit_bytes{instance="a1", quota="receipts"}', values: 100x9 200x2}
    promql_expr_test:
      - {eval_time: 8m, expr: 'ALERTS', exp_samples: []}
      - eval_time: 9m
        expr: count by (alertname, quota) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="RulebookQuotaNearlyFull", quota="receipts"}', value: 1}]
      - {eval_time: 11m, expr: 'ALERTS', exp_samples: []}

  - name: one archive stops and another cannot save a snapshot, while an observer knows only of a third
    interval: 1m
    input_series:
      - {series: 'rulebook_serving{instance="a1"}', values: 1x4}
      - {series: 'rulebook_archives{instance="a1"}', values: 3x4}
      - {series: 'rulebook_archives{instance="o1"}', values: 1x4}
      - {series: 'rulebook_archive_lag_seconds{instance="a1"}', values: 60+60x4}
      - {series: 'rulebook_archive_lag_seconds{instance="o1"}', values: 1x4}
      - {series: 'rulebook_archive_behind_seconds{instance="a1", archive="far"}', values: 60+60x4}
      - {series: 'rulebook_archive_behind_seconds{instance="o1", archive="near"}', values: 1x4}
      - {series: 'rulebook_archive_in_trouble{instance="a1", archive="small"}', values: 1x4}
      - {series: 'rulebook_archive_behind_seconds{instance="a1", archive="small"}', values: 1x4}
    promql_expr_test:
      - eval_time: 3m
        expr: count by (alertname, archive) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="RulebookArchiveBehind", archive="far"}', value: 1}
          - {labels: '{alertname="RulebookArchiveInTrouble", archive="small"}', value: 1}

  - name: the archiver stops, and then the replica restarts
    interval: 1m
    input_series:
      - {series: 'rulebook_serving{instance="a1"}', values: 1x12}
      - {series: 'rulebook_archives{instance="a1"}', values: 1x7 0x4}
      - {series: 'rulebook_archive_behind_seconds{instance="a1", archive="far"}', values: 1x3 60+60x3 stale}
    promql_expr_test:
      - {eval_time: 3m, expr: 'ALERTS', exp_samples: []}
      - eval_time: 7m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="RulebookArchiveBehind"}', value: 1}]
      - eval_time: 11m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="RulebookArchiveGone"}', value: 1}]
