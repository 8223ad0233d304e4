# Prometheus rules for one cluster, scraped as the job "rulebook".
# "page" should wake someone, and docs/monitoring.md says what to do then.
groups:
  - name: rulebook
    rules:
      - alert: RulebookNotServing
        # The second form goes by the voters alone, since only they have peers.
        expr: absent(rulebook_serving == 1) or max(rulebook_serving and on (instance) rulebook_peer_reachable) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No replica serves. `rulebook status` says what the cluster waits for."}

      - alert: RulebookNoVoterToSpare
        # A cluster of one voter has no peers, and never had one to spare.
        expr: max(rulebook_spare_voters) == 0 and max(rulebook_peer_reachable) == 1 and max(rulebook_serving) == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "One more lost voter will stop the cluster. Restart none, and bring back the missing."}

      - alert: RulebookPowerCutWouldStop
        expr: max(rulebook_survives_power_cut) == 0 and max(rulebook_serving) == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "After a wide power cut, the cluster would wait for the voters that are away. `rulebook status` says which restarts are safe."}

      - alert: RulebookVoterLongExcused
        expr: max(rulebook_excused_voters and rulebook_serving == 1) > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "A voter has been excused for an hour, and could not help to form a majority if it returned. Bring it back, or replace its machine."}

      - alert: RulebookReplicaHalted
        expr: rulebook_halted == 1
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has halted. Its status says why, and what to do."}

      - alert: RulebookFork
        expr: increase(rulebook_forks_total[15m]) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} got results that no majority did. Its log names the evidence."}

      - alert: RulebookRefusingCalls
        expr: >
          sum by (code) (rate(rulebook_refusals_total{code=~"overloaded|receipts_full|state_full|memory_full|disk_full|record_stuck"}[1m]))
          > 0.001 * scalar(sum(rate(rulebook_commands_total[1m])))
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Over 0.1% of calls are refused as {{ $labels.code }}."}

      - alert: RulebookQuotaNearlyFull
        expr: max by (quota) (rulebook_quota_used_bytes / rulebook_quota_limit_bytes) >= 0.85
        labels: {severity: page}
        annotations: {summary: "The quota of {{ $labels.quota }} is {{ $value | humanizePercentage }} full. Raise it with `rulebook quotas`, before calls are refused."}

      - alert: RulebookDiskShort
        expr: rulebook_disk_needed_bytes / rulebook_disk_room_bytes >= 0.8 or rulebook_disk_needed_uncompressed_bytes / rulebook_disk_room_bytes >= 0.94 or rulebook_disk_short > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} is short of room on its disk, and `rulebook status` says why. Enlarge the volume, before new records are refused."}

      - alert: RulebookOutgrowingMemory
        expr: max(rulebook_outgrowing_memory) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The state needs over 80% of a voter's memory, and new records are refused from 90%. `rulebook status` says which voter."}

      - alert: RulebookMemoryShort
        # It looks back, since a replica that was killed is no longer scraped.
        expr: max_over_time(rulebook_memory_used_bytes[5m]) / max_over_time(rulebook_memory_limit_bytes[5m]) >= 0.85
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has used {{ $value | humanizePercentage }} of its memory. Give it more, before it is killed."}

      - alert: RulebookArchiveBehind
        # One replica that has not heard from the archiver is no reason to wake anyone.
        expr: min by (archive) (rulebook_archive_behind_seconds) > 10
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The archive is {{ $value | humanizeDuration }} behind. `rulebook status` says why."}

      - alert: RulebookArchiveInTrouble
        # Its log may be up to date, and yet no snapshot lead to it.
        expr: max by (archive) (rulebook_archive_in_trouble and rulebook_archive_behind_seconds <= 10) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The latest commands may not be restorable from {{ $labels.archive }}. `rulebook status` says why."}

      - alert: RulebookArchiveGone
        # Replicas forget an archive when it is retired.
        expr: max(rulebook_archives) == 0 and max(max_over_time(rulebook_archives[7d])) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No archiver reports to any replica, although one did. Start `rulebook archive`."}

      - alert: RulebookRulesFailing
        expr: sum(rate(rulebook_commands_total{outcome="failed"}[1m])) / sum(rate(rulebook_commands_total[1m])) > 0.01
        for: 2m
        labels: {severity: page}
        annotations: {summary: "The rules fail over 1% of calls. The logs show what they printed. See `rulebook rollback`."}

      - alert: RulebookDeclinesJumped
        # A probation sees only a version's first calls, and only a rise that its rules cause for a trusted caller, or for several.
        # This sees a lesser or later one, whatever its cause.
        expr: >
          sum by (method, version) (rate(rulebook_method_calls_total{outcome="declined"}[2m]))
          / sum by (method, version) (rate(rulebook_method_calls_total[2m]))
          > on (method) group_left ()
          0.2 + sum by (method) (rate(rulebook_method_calls_total{outcome="declined"}[1h] offset 10m))
          / sum by (method) (rate(rulebook_method_calls_total[1h] offset 10m))
          and sum by (method, version) (increase(rulebook_method_calls_total[2m])) >= 100
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Version {{ $labels.version }} declines {{ $value | humanizePercentage }} of the calls of {{ $labels.method }}, far more than in the hour before. `rulebook status` compares the versions."}

      - alert: RulebookSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(rulebook_wait_seconds_bucket[1m]))) > 0.05
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "One call in a hundred waits over 50 ms."}

      - alert: RulebookReplicaAway
        expr: up{job="rulebook"} == 0 or rulebook_serving == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has not served for ten minutes."}

      - alert: RulebookAlarm
        expr: rulebook_alarms > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has an alarm in its status."}

      - alert: RulebookElections
        expr: max(changes(rulebook_term[15m])) > 8
        labels: {severity: ticket}
        annotations: {summary: "The lead keeps changing. The logs say why, at \"new leader\"."}

      - alert: RulebookSlowDisk
        expr: histogram_quantile(0.99, rate(rulebook_sync_seconds_bucket[5m])) > 0.025
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} takes over 25 ms to sync its log."}

      - alert: RulebookNearCapacity
        expr: rate(rulebook_execute_seconds_sum[5m]) > 0.8 and rulebook_unconverted_records == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} spends over 80% of its time executing."}

      - alert: RulebookMigrationStalled
        expr: min(rulebook_unconverted_records) > 0 and max(changes(rulebook_unconverted_records[10m])) == 0
        labels: {severity: ticket}
        annotations: {summary: "A migration or a job is paused, or has stuck records. No other can follow until it ends."}

      - alert: RulebookTimerFailed
        expr: max(rulebook_failed_timers) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} timers have failed. `rulebook timers stuck` lists them, and the next version tries them again."}

      - alert: RulebookTimersBehind
        # A replica that is catching up is behind by itself. Thirty million timers at one instant take ten minutes.
        expr: min(rulebook_timer_lag_seconds and rulebook_serving == 1) > 900
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "Timers reach the feed {{ $value | humanizeDuration }} late. `rulebook status` says if they are paused, or a quota is full."}

      - alert: RulebookSnapshotsFailing
        expr: increase(rulebook_snapshots_total{result="write_failed"}[15m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot write a snapshot, so its log grows. Check its free space."}

      - alert: RulebookCredentialsExpiring
        expr: min(rulebook_credentials_expiry_timestamp_seconds) - time() < 90 * 86400
        labels: {severity: ticket}
        annotations: {summary: "Credentials expire within 90 days. See `rulebook rotate`."}
