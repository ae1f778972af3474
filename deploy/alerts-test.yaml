# Run with: promtool test rules deploy/alerts-test.yaml
rule_files: [alerts.yaml]
tests:
  - name: no replica is ready
    interval: 1m
    input_series:
      - {series: 'orgledger_ready{job="down", instance="a"}', values: 1x4 stale}
      - {series: 'orgledger_ready{job="down", instance="b"}', values: 1x4 stale}
      - {series: 'orgledger_ready{job="unready", instance="a"}', values: 1x4 0x200}
      - {series: 'orgledger_ready{job="degraded", instance="a"}', values: 1x4 stale}
      - {series: 'orgledger_ready{job="degraded", instance="b"}', values: 1x204}
    alert_rule_test:
      - {eval_time: 4m, alertname: OrgledgerNoReadyReplica}
      - eval_time: 7m
        alertname: OrgledgerNoReadyReplica
        exp_alerts: &outages
          - exp_labels: {job: down, severity: critical}
            exp_annotations: {summary: No replica accepts requests.}
          - exp_labels: {job: unready, severity: critical}
            exp_annotations: {summary: No replica accepts requests.}
      - {eval_time: 200m, alertname: OrgledgerNoReadyReplica, exp_alerts: *outages}

  - name: a job fails once an hour, and then succeeds
    interval: 1m
    input_series:
      - {series: 'orgledger_timer_failures_total{job="ledger", instance="a"}', values: 0x9 1x59 2x120}
    alert_rule_test:
      - {eval_time: 9m, alertname: OrgledgerFailingJob}
      - eval_time: 11m
        alertname: OrgledgerFailingJob
        exp_alerts: &failures
          - exp_labels: {job: ledger, severity: warning}
            exp_annotations: {summary: "A job's action has failed, and is retried. Run `orgledger jobs`."}
      - {eval_time: 69m, alertname: OrgledgerFailingJob, exp_alerts: *failures}
      - {eval_time: 150m, alertname: OrgledgerFailingJob}
