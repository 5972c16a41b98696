# Alert rules for nodes that Prometheus scrapes as the job `larkspur`.
groups:
  - name: larkspur
    rules:
      - alert: LarkspurDown
        expr: up{job="larkspur"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: LarkspurStuck
        # A join that is slower than the state grows gains a little now and then, and is soon stuck again.
        expr: larkspur_stuck == 1 or changes(larkspur_stuck[5m]) > 2
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is stuck. `larkspur status` says why, and what to do."

      - alert: LarkspurNotStarting
        expr: larkspur_reason{reason="starting"} == 1
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has not opened its store. Check its disk: see the kernel's log."

      - alert: LarkspurValidatorsEquivocated
        expr: larkspur_equivocations_total > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has seen the validators sign conflicting headers. Its log has both."

      - alert: LarkspurFellBehind
        expr: larkspur_synced == 0 and max_over_time(larkspur_synced[1h]) == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} was synced, and now refuses reads."

      - alert: LarkspurHealingNotGaining
        expr: larkspur_heal_gaining == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The chain changes faster than {{ $labels.instance }} can heal."

      - alert: LarkspurStateWillNotFit
        expr: larkspur_disk_room_bytes < 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is too small for the state. `larkspur status` says by how much."

      - alert: LarkspurDiskFilling
        expr: larkspur_synced == 1 and predict_linear(larkspur_disk_room_bytes[6h], 86400) < 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} will be too small within a day."

      - alert: LarkspurFewPeers
        expr: sum without (reputation) (larkspur_peers{reputation=~"useful|unknown"}) < 3
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has fewer than three peers that are of any use."

      - alert: LarkspurShortWindow
        expr: larkspur_roots_given_up > 0 unless larkspur_roots_given_up == larkspur_roots_skipped_after_absence
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} holds fewer roots than --retained-roots. Raise its --memory, unless its store is near larkspur_store_limit_bytes or it is short of processor time."

      - alert: LarkspurRootOld
        expr: larkspur_root_age_seconds > larkspur_root_max_age_seconds / 2
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The newest root of {{ $labels.instance }} is {{ $value | humanizeDuration }} old: the node lags, the chain has stopped, or the clock is wrong."

      - alert: LarkspurTrustExpiring
        expr: larkspur_trust_left_seconds < larkspur_trust_period_seconds / 2
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Unless {{ $labels.instance }} hears from the validators, it needs a new network file in {{ $value | humanizeDuration }}."
