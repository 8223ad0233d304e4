# Prometheus's rules for `rulebook mirror --monitor`, scraped as the job rulebook-mirror. See docs/mirror.md.
groups:
  - name: rulebook-mirror
    rules:
      - alert: RulebookMirrorBehind
        # Of several mirrors for one database, only the one that writes keeps up.
        expr: min(rulebook_mirror_lag_seconds) > 30 or absent(rulebook_mirror_lag_seconds)
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The mirror is down, or its history and totals are over 30 s behind the archive. Its log says why."}

      - alert: RulebookMirrorEntriesBehind
        expr: min(rulebook_mirror_entries_lag_seconds) > 1800
        labels: {severity: ticket}
        annotations: {summary: "The mirror's entries are over half an hour behind. Give it more --connections, or PostgreSQL a faster disk."}

      - alert: RulebookMirrorBroken
        expr: rulebook_mirror_breaks_total > 0 unless rulebook_mirror_breaks_total offset 1h >= rulebook_mirror_breaks_total
        labels: {severity: ticket}
        annotations: {summary: "A gap, a restore or an override has broken the mirror's history. The table breaks says what was lost."}
