# Each alert fires for the node that has its trouble, and not for a healthy one.
# Run by `promtool test rules`.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="larkspur", instance="well"}', values: 1x60 }
      - { series: 'up{job="larkspur", instance="down"}', values: 0x60 }
      - { series: 'larkspur_stuck{instance="well"}', values: 1 0x59 }
      - { series: 'larkspur_stuck{instance="stuck"}', values: 1x60 }
      - { series: 'larkspur_stuck{instance="recovered"}', values: 0x41 1 0 1 0x15 }
      - { series: 'larkspur_stuck{instance="fitful"}', values: 0x38 1 1 0 1 1 0 1 1 0 1 1 0 }
      - { series: 'larkspur_reason{instance="well", reason="starting"}', values: 1x3 stale }
      - { series: 'larkspur_reason{instance="frozen", reason="starting"}', values: 1x60 }
      - { series: 'larkspur_equivocations_total{instance="well"}', values: 0x60 }
      - { series: 'larkspur_equivocations_total{instance="witness"}', values: 0x20 1x40 }
      - { series: 'larkspur_synced{instance="well"}', values: 0x10 1x50 }
      - { series: 'larkspur_synced{instance="joining"}', values: 0x60 }
      - { series: 'larkspur_synced{instance="behind"}', values: 1x20 0x40 }
      - { series: 'larkspur_synced{instance="filling"}', values: 1x60 }
      - { series: 'larkspur_heal_gaining{instance="joining"}', values: 1x60 }
      - { series: 'larkspur_heal_gaining{instance="slow"}', values: 0x60 }
      - { series: 'larkspur_disk_room_bytes{instance="joining"}', values: 1000-12x60 }
      - { series: 'larkspur_disk_room_bytes{instance="small"}', values: -50x60 }
      - { series: 'larkspur_disk_room_bytes{instance="well"}', values: 1000x60 }
      - { series: 'larkspur_disk_room_bytes{instance="filling"}', values: 1000-1x60 }
      - { series: 'larkspur_peers{instance="well", reputation="useful"}', values: 30x60 }
      - { series: 'larkspur_peers{instance="lonely", reputation="useful"}', values: 1x60 }
      - { series: 'larkspur_peers{instance="lonely", reputation="liar"}', values: 30x60 }
      - { series: 'larkspur_root_age_seconds{instance="well"}', values: 6x45 90 6x14 }
      - { series: 'larkspur_root_max_age_seconds{instance="well"}', values: 96x60 }
      - { series: 'larkspur_root_age_seconds{instance="lagging"}', values: 60x60 }
      - { series: 'larkspur_root_max_age_seconds{instance="lagging"}', values: 96x60 }
      - { series: 'larkspur_trust_left_seconds{instance="well"}', values: 3590x60 }
      - { series: 'larkspur_trust_period_seconds{instance="well"}', values: 3600x60 }
      - { series: 'larkspur_trust_left_seconds{instance="deaf"}', values: 3600-60x60 }
      - { series: 'larkspur_trust_period_seconds{instance="deaf"}', values: 3600x60 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples:
          - { labels: '{alertname="LarkspurDown", instance="down"}', value: 1 }
          - { labels: '{alertname="LarkspurStuck", instance="stuck"}', value: 1 }
          - { labels: '{alertname="LarkspurStuck", instance="fitful"}', value: 1 }
          - { labels: '{alertname="LarkspurNotStarting", instance="frozen"}', value: 1 }
          - { labels: '{alertname="LarkspurValidatorsEquivocated", instance="witness"}', value: 1 }
          - { labels: '{alertname="LarkspurFellBehind", instance="behind"}', value: 1 }
          - { labels: '{alertname="LarkspurHealingNotGaining", instance="slow"}', value: 1 }
          - { labels: '{alertname="LarkspurStateWillNotFit", instance="small"}', value: 1 }
          - { labels: '{alertname="LarkspurDiskFilling", instance="filling"}', value: 1 }
          - { labels: '{alertname="LarkspurFewPeers", instance="lonely"}', value: 1 }
          - { labels: '{alertname="LarkspurRootOld", instance="lagging"}', value: 1 }
          - { labels: '{alertname="LarkspurTrustExpiring", instance="deaf"}', value: 1 }
