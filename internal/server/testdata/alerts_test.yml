rule_files: [../../../deploy/alerts.yml]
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

  - name: a group that latches, and one that vanishes, both page; a healthy one does not
    interval: 1m
    input_series:
      - {series: 'muster_state{fleet="f",group="1",slot="0",state="recovery-required"}', values: 1+0x20}
      - {series: 'muster_leader{fleet="f",group="1",slot="0"}', values: 0+0x20}
      - {series: 'muster_leader{fleet="f",group="2",slot="0"}', values: 1 1 stale}
      - {series: 'muster_leader{fleet="f",group="3",slot="0"}', values: 1+0x20}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="MusterRecoveryRequired",group="1"}', value: 1}
          - {labels: '{alertname="MusterNoLeader",group="1"}', value: 1}
          - {labels: '{alertname="MusterGroupUnreachable",group="2"}', value: 1}
