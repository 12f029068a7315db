rule_files: [../../../deploy/prometheus/alerts.yml]
tests:
  - name: a is cut off, and its actors have failed over
    input_series:
      - {series: 'berth_failover_stopped_shards{dc="a"}', values: 4+0x5}
      - {series: 'berth_failover_actors{dc="a",home="a"}', values: 20+0x5}
      - {series: 'berth_failover_actors{dc="b",home="a"}', values: 0+0x5}
      - {series: 'berth_failover_waiting_actors{dc="b",home="a"}', values: 0+0x5}
      - {series: 'berth_failover_last_timestamp_seconds{dc="b",home="a"}', values: 1+0x5}
      - {series: 'berth_failover_actors{dc="c",home="a"}', values: 0+0x5}
      - {series: 'berth_failover_waiting_actors{dc="c",home="a"}', values: 0+0x5}
      - {series: 'berth_failover_last_timestamp_seconds{dc="c",home="a"}', values: 1+0x5}
    alert_rule_test:
      - eval_time: 4m
        alertname: BerthFailoverStuck
        exp_alerts: []
  - name: nobody has ended its lease
    input_series:
      - {series: 'berth_failover_stopped_shards{dc="a"}', values: 4+0x5}
      - {series: 'berth_failover_actors{dc="a",home="a"}', values: 20+0x5}
      - {series: 'berth_failover_actors{dc="b",home="a"}', values: 20+0x5}
      - {series: 'berth_failover_waiting_actors{dc="b",home="a"}', values: 0+0x5}
      - {series: 'berth_failover_last_timestamp_seconds{dc="b",home="a"}', values: 0+0x5}
      - {series: 'berth_failover_actors{dc="c",home="a"}', values: 20+0x5}
      - {series: 'berth_failover_waiting_actors{dc="c",home="a"}', values: 0+0x5}
      - {series: 'berth_failover_last_timestamp_seconds{dc="c",home="a"}', values: 0+0x5}
    alert_rule_test:
      - eval_time: 4m
        alertname: BerthFailoverStuck
        exp_alerts: &stuck
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Some actors that fail over by themselves are running nowhere.
              description: Their home has no lease, and no other datacenter has taken them. `berth status` says what is in the way.
  - name: its lease has ended, and some actors have no home
    input_series:
      - {series: 'berth_failover_stopped_shards{dc="a"}', values: 4+0x5}
      - {series: 'berth_failover_actors{dc="a",home="a"}', values: 20+0x5}
      - {series: 'berth_failover_actors{dc="b",home="a"}', values: 0+0x5}
      - {series: 'berth_failover_waiting_actors{dc="b",home="a"}', values: 3+0x5}
      - {series: 'berth_failover_last_timestamp_seconds{dc="b",home="a"}', values: 1+0x5}
      - {series: 'berth_failover_actors{dc="c",home="a"}', values: 0+0x5}
      - {series: 'berth_failover_waiting_actors{dc="c",home="a"}', values: 3+0x5}
      - {series: 'berth_failover_last_timestamp_seconds{dc="c",home="a"}', values: 1+0x5}
    alert_rule_test:
      - eval_time: 4m
        alertname: BerthFailoverStuck
        exp_alerts: *stuck
  - name: the others lead no shard
    input_series:
      - {series: 'berth_failover_stopped_shards{dc="a"}', values: 4+0x5}
      - {series: 'berth_failover_actors{dc="a",home="a"}', values: 20+0x5}
      - {series: 'berth_failover_actors{dc="b",home="a"}', values: 0+0x5}
      - {series: 'berth_failover_waiting_actors{dc="b",home="a"}', values: 0+0x5}
      - {series: 'berth_failover_last_timestamp_seconds{dc="b",home="a"}', values: 0+0x5}
      - {series: 'berth_failover_actors{dc="c",home="a"}', values: 0+0x5}
      - {series: 'berth_failover_waiting_actors{dc="c",home="a"}', values: 0+0x5}
      - {series: 'berth_failover_last_timestamp_seconds{dc="c",home="a"}', values: 0+0x5}
    alert_rule_test:
      - eval_time: 4m
        alertname: BerthFailoverStuck
        exp_alerts: *stuck
  - name: the archive of a has stopped, b's runs, and c had one pass
    interval: 1m
    input_series:
      - {series: 'berth_archive_age_seconds{dc="a",instance="1"}', values: 0+60x10}
      - {series: 'berth_archive_interval_seconds{dc="a",instance="1"}', values: 60+0x10}
      - {series: 'berth_archive_age_seconds{dc="a",instance="2"}', values: 0+0x10}
      - {series: 'berth_archive_interval_seconds{dc="a",instance="2"}', values: 0+0x10}
      - {series: 'berth_archive_age_seconds{dc="b"}', values: 70+0x10}
      - {series: 'berth_archive_interval_seconds{dc="b"}', values: 60+0x10}
      - {series: 'berth_archive_age_seconds{dc="c"}', values: 0+60x10}
      - {series: 'berth_archive_interval_seconds{dc="c"}', values: 0+0x10}
    alert_rule_test:
      - eval_time: 5m
        alertname: BerthArchiveBehind
        exp_alerts: []
      - eval_time: 8m
        alertname: BerthArchiveBehind
        exp_alerts:
          - exp_labels: {severity: warning, dc: a}
            exp_annotations:
              summary: The newest pass of the archive of a is 8m 0s old.
              description: Its actors cannot be restored to any moment since. See whether `berth archive` is running, and read its log.
