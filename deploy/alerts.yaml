# Prometheus alerting rules. They take each scrape job for one cluster.
groups:
  - name: orgledger
    rules:
      - alert: OrgledgerProblem
        expr: orgledger_problems > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The replica reports {{ $labels.kind }}. Run `orgledger status`."}
      - alert: OrgledgerQuarantinedOperation
        expr: max by (job) (orgledger_quarantined_operations) > 0
        labels: {severity: critical}
        annotations: {summary: "An operation is refused until you release it. Run `orgledger quarantine`."}
      - alert: OrgledgerProtocolStall
        expr: increase(orgledger_protocol_stalls_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "A command or a pause blocked the protocol thread."}
      - alert: OrgledgerParkedDelivery
        expr: increase(orgledger_outbox_parked_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "A delivery is no longer retried. See GET /v1/deliveries."}
      - alert: OrgledgerIdCollision
        expr: increase(orgledger_id_collisions_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "A reused event id was counted again. The replica's log names the organization."}
      - alert: OrgledgerCorruptObject
        expr: increase(orgledger_corrupt_objects_total[1h]) > 0 or increase(orgledger_unreadable_roots_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "A stored object is unreadable. Run `orgledger fsck`."}
      - alert: OrgledgerReplicaFailed
        expr: sum by (job, reason) (increase(orgledger_seals_total{reason!="left"}[10m])) > 0
        labels: {severity: warning}
        annotations: {summary: "A log was sealed for the reason {{ $labels.reason }}."}
      - alert: OrgledgerViewsDiffer
        expr: max by (job) (orgledger_live_members) != min by (job) (orgledger_live_members)
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The replicas disagree on the members. Check the network between them."}
      - alert: OrgledgerNoReadyReplica
        # A replica that is down has no series, so the job is known from the last day's.
        expr: group by (job) (last_over_time(orgledger_ready[1d])) unless sum by (job) (orgledger_ready) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No replica accepts requests."}
      - alert: OrgledgerStoreFailures
        expr: rate(orgledger_store_failures_total[2m]) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Requests to the regional bucket keep failing."}
      - alert: OrgledgerZonalBucketUnusable
        expr: min by (job) (orgledger_zonal_usable_buckets) < 3
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A zonal bucket is unusable. Run `orgledger zonal`."}
      - alert: OrgledgerZonalDataLoss
        expr: increase(orgledger_zonal_data_losses_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "A zonal bucket has lost data. Replace it."}
      - alert: OrgledgerSlowReplica
        expr: orgledger_weight_percent < 100
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The replica is slower than its peers, and has lowered its weight."}
      - alert: OrgledgerIdFiltersNarrow
        expr: orgledger_id_filter_bits_per_id < 7 and rate(orgledger_saved_writes_total[5m]) > 100
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Request ids do not fit, so writes read the store. Add heap."}
      - alert: OrgledgerHistoryLag
        expr: time() - max by (job) (orgledger_history_closed_time_millis > 0) / 1000 > 300
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The change history is {{ $value | humanizeDuration }} behind."}
      - alert: OrgledgerStandbyLag
        expr: max by (job) (orgledger_standby_lag_millis) > 30000
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The standby is behind, so webhooks and erasures wait. Restart `orgledger replicate`."}
      - alert: OrgledgerRejectedEvents
        expr: sum by (job) (increase(orgledger_events_total{status="rejected"}[10m])) > 0
        labels: {severity: warning}
        annotations: {summary: "Usage events were rejected, and will not be billed."}
      - alert: OrgledgerFailedRequests
        expr: sum by (job) (rate(orgledger_http_responses_total{status=~"429|5.."}[2m])) > 0.01 * sum by (job) (rate(orgledger_http_responses_total[2m]))
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Over 1% of the requests get status 429 or 5xx."}
      - alert: OrgledgerSlowWrites
        expr: histogram_quantile(0.99, sum by (job, le) (rate(orgledger_http_request_duration_seconds_bucket{route="POST /v1/events"}[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 of events is {{ $value | humanizeDuration }}. Set this limit to your objective."}
      - alert: OrgledgerManyHeldKeys
        expr: orgledger_held_keys > orgledger_max_held_keys / 2
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The replica has little room for a failed peer's keys. Add heap or replicas."}
      - alert: OrgledgerMemoryRefusals
        expr: rate(orgledger_memory_refusals_total[2m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The memory account {{ $labels.account }} keeps refusing work."}
      - alert: OrgledgerLateJobs
        expr: increase(orgledger_timers_late_total{over_millis="60000"}[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "Jobs ran over a minute late."}
      - alert: OrgledgerFailingJob
        # The range exceeds the longest backoff of a job, which is an hour.
        expr: sum by (job) (increase(orgledger_timer_failures_total[70m])) > 0
        labels: {severity: warning}
        annotations: {summary: "A job's action has failed, and is retried. Run `orgledger jobs`."}
      - alert: OrgledgerJobBacklog
        expr: orgledger_timer_backlog_keys > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Due jobs are waiting."}
      - alert: OrgledgerImportStillPaused
        expr: sum by (job) (orgledger_paused_imported_keys) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Imported organizations run no jobs until `orgledger resume`."}
      - alert: OrgledgerClockSkew
        expr: abs(orgledger_clock_skew_millis) > 5000
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The replica's clock differs from the store's by {{ $value }} ms."}
      - alert: OrgledgerErasurePending
        expr: orgledger_erasures_pending > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "An erasure has not completed."}
