# Run with: promtool test rules tests/operator/alerts.test.yml
rule_files: [../../packaging/alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy agent with one restart and old errors raises no alert
    interval: 1m
    input_series:
      - { series: 'up{job="zroute", instance="a"}', values: 1x10 0 1x30 }
      - { series: 'zroute_fresh{job="zroute", instance="a"}', values: 1x10 0 1x30 }
      - { series: 'zroute_uptime_seconds{job="zroute", instance="a"}', values: 600+60x10 0+60x30 }
      - { series: 'zroute_members{job="zroute", instance="a", status="alive"}', values: 3x40 }
      - { series: 'zroute_members{job="zroute", instance="a", status="dead"}', values: 0x40 }
      - { series: 'zroute_log_errors_total{job="zroute", instance="a"}', values: 7x10 0x30 }
      - { series: 'zroute_connections_closed_total{job="zroute", instance="a", reason="timeout"}', values: 0+1x40 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[40m])', eval_time: 40m, exp_samples: [] }

  - name: agents that each mask an owner briefly, in turn, raise no alert
    interval: 1m
    input_series:
      - { series: 'zroute_masked_members{job="zroute", instance="a"}', values: 1x2 0x2 1x2 0x2 }
      - { series: 'zroute_masked_members{job="zroute", instance="b"}', values: 0x2 1x2 0x2 1x2 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[11m])', eval_time: 11m, exp_samples: [] }

  - name: a cut raises one alert for the fleet and one for the isolated node
    interval: 1m
    input_series:
      - { series: 'zroute_members{job="zroute", instance="a", status="alive"}', values: 2x10 }
      - { series: 'zroute_members{job="zroute", instance="a", status="dead"}', values: 1x10 }
      - { series: 'zroute_members{job="zroute", instance="b", status="alive"}', values: 2x10 }
      - { series: 'zroute_members{job="zroute", instance="b", status="dead"}', values: 1x10 }
      - { series: 'zroute_members{job="zroute", instance="c", status="alive"}', values: 1x10 }
      - { series: 'zroute_members{job="zroute", instance="c", status="dead"}', values: 2x10 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="ZrouteServersDead"}', value: 1 }
          - { labels: '{alertname="ZrouteNodeCutOff", instance="c"}', value: 1 }

  - name: only a sudden and large loss of routes on most agents raises an alert
    interval: 1m
    input_series:
      - { series: 'zroute_routable_rows{job="release", instance="a"}', values: 1000x19 0x20 }
      - { series: 'zroute_routable_rows{job="release", instance="b"}', values: 1000x19 0x20 }
      - { series: 'zroute_routable_rows{job="gradual", instance="a"}', values: 1000-10x40 }
      - { series: 'zroute_routable_rows{job="small", instance="a"}', values: 9x19 0x20 }
      - { series: 'zroute_routable_rows{job="empty", instance="a"}', values: 0x40 }
      - { series: 'zroute_routable_rows{job="one-agent", instance="a"}', values: 1000x19 0x20 }
      - { series: 'zroute_routable_rows{job="one-agent", instance="b"}', values: 1000x40 }
      - { series: 'zroute_routable_rows{job="one-agent", instance="c"}', values: 1000x40 }
    promql_expr_test:
      - expr: count by (alertname, job) (count_over_time(ALERTS{alertstate="firing"}[40m]))
        eval_time: 40m
        exp_samples: [{ labels: '{alertname="ZrouteRoutesLost", job="release"}', value: 1 }]
    alert_rule_test:
      - alertname: ZrouteRoutesLost
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: release, severity: critical }
            exp_annotations:
              summary: "Routes that have ended within 10 minutes, as most agents see it: 100%."
              runbook: runbook.md#bad-release

  - name: every other alert fires on its condition
    interval: 1m
    input_series:
      - { series: 'up{job="zroute", instance="b"}', values: 0x1500 }
      - { series: 'zroute_fresh{job="zroute", instance="a"}', values: 0x1500 }
      - { series: 'zroute_log_errors_total{job="zroute", instance="a"}', values: 0+1x1500 }
      - { series: 'zroute_log_write_pending_seconds{job="zroute", instance="b"}', values: 0+60x1500 }
      - { series: 'zroute_masked_members{job="zroute", instance="a"}', values: 1x1500 }
      - { series: 'zroute_rejected_inputs_total{job="zroute", instance="a"}', values: 0+1x1500 }
      - { series: 'zroute_digest_mismatches_total{job="zroute", instance="a"}', values: 0+1x1500 }
      - { series: 'zroute_connections_closed_total{job="zroute", instance="a", reason="wrong_key"}', values: 0+1x1500 }
      - { series: 'zroute_uptime_seconds{job="zroute", instance="a"}', values: 9x1490 8-1x8 0 }
      - { series: 'zroute_warnings{job="zroute", instance="a"}', values: 1x1500 }
      - { series: 'zroute_conflicting_rows{job="zroute", instance="a"}', values: 1x1500 }
      - { series: 'zroute_conflicting_rows{job="zroute", instance="b"}', values: 0x1500 }
      - { series: 'zroute_writers{job="zroute", instance="a"}', values: 7168x1500 }
      - { series: 'zroute_writers{job="zroute", instance="b"}', values: 7167x1500 }
      - { series: 'zroute_build_info{job="zroute", instance="a", version="0.1.0"}', values: 1x1500 }
      - { series: 'zroute_build_info{job="zroute", instance="b", version="0.2.0"}', values: 1x1500 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25h
        exp_samples:
          - { labels: '{alertname="ZrouteAgentDown"}', value: 1 }
          - { labels: '{alertname="ZrouteTableStale"}', value: 1 }
          - { labels: '{alertname="ZrouteLogFailing"}', value: 2 }
          - { labels: '{alertname="ZrouteOwnersMasked"}', value: 1 }
          - { labels: '{alertname="ZrouteRowsInConflict"}', value: 1 }
          - { labels: '{alertname="ZrouteManyWriters"}', value: 1 }
          - { labels: '{alertname="ZrouteUpdatesRejected"}', value: 1 }
          - { labels: '{alertname="ZrouteDigestMismatch"}', value: 1 }
          - { labels: '{alertname="ZroutePeersRefused"}', value: 1 }
          - { labels: '{alertname="ZrouteAgentRestarting"}', value: 1 }
          - { labels: '{alertname="ZrouteAgentWarning"}', value: 1 }
          - { labels: '{alertname="ZrouteUpgradeIncomplete"}', value: 1 }
