# promtool test rules deploy/mirror-alerts_test.yml
rule_files: [mirror-alerts.yml]
tests:
  - name: a standby raises nothing, until the mirror that writes is gone
    interval: 1m
    input_series:
      - {series: 'rulebook_mirror_lag_seconds{instance="a"}', values: 1x10 stale}
      - {series: 'rulebook_mirror_lag_seconds{instance="b"}', values: 0+60x30}
    alert_rule_test:
      - {eval_time: 10m, alertname: RulebookMirrorBehind}
      - eval_time: 20m
        alertname: RulebookMirrorBehind
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "The mirror is down, or its history and totals are over 30 s behind the archive. Its log says why."}
  - name: a break is told for an hour, even if it came before the first scrape
    interval: 1m
    input_series:
      - {series: rulebook_mirror_breaks_total, values: 1x90}
    alert_rule_test:
      - eval_time: 1m
        alertname: RulebookMirrorBroken
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "A gap, a restore or an override has broken the mirror's history. The table breaks says what was lost."}
      - {eval_time: 70m, alertname: RulebookMirrorBroken}
