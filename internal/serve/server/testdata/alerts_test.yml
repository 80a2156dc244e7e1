rule_files: [../../../../deploy/alerts.yml]
tests:
  - name: a refused copy beside its original neither hides nor adds a voter
    interval: 1m
    input_series:
      - {series: 'muster_state{fleet="f",group="7",slot="0",state="serving",instance="original"}', values: 1+0x20}
      - {series: 'muster_state{fleet="f",group="7",slot="0",state="serving",instance="copy"}', values: 0+0x20}
      - {series: 'muster_state{fleet="f",group="7",slot="0",state="refused",instance="copy"}', values: 1+0x20}
      - {series: 'muster_state{fleet="f",group="7",slot="1",state="serving"}', values: 1+0x20}
      - {series: 'muster_state{fleet="f",group="7",slot="2",state="serving"}', values: 1+0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="MusterCopyRefused"}', value: 1}
          - {labels: '{alertname="MusterNoSlack"}', value: 1}

  - name: a second process that waits is reported once, and one that is refused is not reported twice
    interval: 1m
    input_series:
      - {series: 'muster_refused_copies{fleet="f",group="1",slot="0"}', values: 1+0x20}
      - {series: 'muster_refused_copies{fleet="f",group="2",slot="0"}', values: 1+0x20}
      - {series: 'muster_state{fleet="f",group="2",slot="3",state="refused"}', values: 1+0x20}
    promql_expr_test:
      - expr: count by (group) (ALERTS{alertstate="firing",alertname="MusterSecondProcessWaits"})
        eval_time: 15m
        exp_samples:
          - {labels: '{group="1"}', value: 1}

  - name: voters of an older build, which say nothing of hash slots, page once if they latch, and not if they serve
    interval: 1m
    input_series:
      - {series: 'muster_state{fleet="f",group="1",slot="0",state="recovery-required"}', values: 1+0x20}
      - {series: 'muster_state{fleet="f",group="1",slot="0",state="serving"}', values: 0+0x20}
      - {series: 'muster_leader{fleet="upgrading",group="0",slot="0"}', values: 1+0x20}
      - {series: 'muster_leader{fleet="upgrading",group="1",slot="0"}', values: 1+0x20}
      - {series: 'muster_hash_slots{fleet="upgrading",group="1",slot="0"}', values: 8192+0x20}
    promql_expr_test:
      - expr: count by (alertname, fleet, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="MusterSessionsUnavailable",fleet="f",severity="page"}', value: 1}
          - {labels: '{alertname="MusterRecoveryRequired",fleet="f",severity="ticket"}', value: 1}
