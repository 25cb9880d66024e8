# Run with: promtool test rules rules_test.yml
rule_files: [rules.yml]
evaluation_interval: 1m

tests:
  - name: a standstill ends when traffic moves or its query is deleted, and not when readings stop
    interval: 1m
    input_series:
      - {series: 'up{job="gridline-answers"}', values: 1x39 0x20}
      - {series: 'gridline_query_info{query="silent"}', values: 1x39 stale}
      - {series: 'gridline_answer_standing_ratio{query="silent"}', values: 1x14 0x24 stale}
      - {series: 'gridline_answer_readings{query="silent"}', values: 9x14 0x9 9x14 stale}
      - {series: 'gridline_answer_doubt{query="silent", reason="silent"}', values: _x20 1x19 stale}
      - {series: 'gridline_query_info{query="moving"}', values: 1x39 stale}
      - {series: 'gridline_answer_standing_ratio{query="moving"}', values: 1x14 0x24 stale}
      - {series: 'gridline_answer_readings{query="moving"}', values: 9x39 stale}
      - {series: 'gridline_query_info{query="deleted"}', values: 1x14 stale}
      - {series: 'gridline_answer_standing_ratio{query="deleted"}', values: 1x14 stale}
      - {series: 'gridline_answer_readings{query="deleted"}', values: 9x14 stale}
      - {series: 'gridline_query_info{query="brief"}', values: 1x39 stale}
      - {series: 'gridline_answer_standing_ratio{query="brief"}', values: 1x4 0x34 stale}
      - {series: 'gridline_query_info{query="one-car"}', values: 1x39 stale}
      - {series: 'gridline_answer_standing_ratio{query="one-car"}', values: 1x39 stale}
      - {series: 'gridline_answer_thin{query="one-car"}', values: 1x39 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertname=~"GridlineStandstill.*", alertstate="firing"})
        eval_time: 14m
        exp_samples: [{labels: '{alertname="GridlineStandstill"}', value: 3}]
      - expr: &alerts count by (alertname, query) (ALERTS{alertname=~"GridlineStandstill.*", alertstate="firing"})
        eval_time: 30m
        exp_samples: &silent
          - {labels: '{alertname="GridlineStandstill", query="silent"}', value: 1}
          - {labels: '{alertname="GridlineStandstillNoData", query="silent"}', value: 1}
      - {expr: *alerts, eval_time: 55m, exp_samples: *silent} # the gateway is down
