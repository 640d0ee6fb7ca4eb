# For `promtool test rules`: every alert fires just past its threshold, and none short of it.
rule_files: [../../deploy/alerts.yml]
tests:
  - name: everything is wrong, and a second cluster does not answer
    interval: 1m
    input_series:
      - {series: 'up{job="splitsum-h",instance="b"}', values: 0x60}
      - {series: 'up{job="splitsum-l",instance="a"}', values: 1x60}
      - {series: 'splitsum_ready{job="splitsum-l",instance="a"}', values: 0x60}
      - {series: 'splitsum_start_time_seconds{job="splitsum-l",instance="a"}', values: 1x45 2 3 4x20}
      - {series: 'splitsum_members{job="splitsum-l",instance="a"}', values: 2x60}
      - {series: 'splitsum_replicas_leaderless{job="splitsum-l",instance="a"}', values: 2x60}
      - {series: 'splitsum_replicas_recovering{job="splitsum-l",instance="a"}', values: 1x60}
      - {series: 'splitsum_alarms{job="splitsum-l",instance="a",kind="uploads_refused"}', values: 1x60}
      - {series: 'splitsum_replicas_halted{job="splitsum-l",instance="a"}', values: 1x60}
      - {series: 'splitsum_log_lines_dropped_total{job="splitsum-l",instance="a"}', values: 0+1x60}
      - {series: 'splitsum_requests_deferred_total{job="splitsum-l",instance="a"}', values: 0+20x60}
      - {series: 'splitsum_upload_entry_seconds_bucket{job="splitsum-l",instance="a",le="0.25"}', values: 0+90x60}
      - {series: 'splitsum_upload_entry_seconds_bucket{job="splitsum-l",instance="a",le="0.5"}', values: 0+100x60}
      - {series: 'splitsum_upload_entry_seconds_bucket{job="splitsum-l",instance="a",le="+Inf"}', values: 0+100x60}
      - {series: 'splitsum_oldest_pending_seconds{job="splitsum-l",instance="a"}', values: 0+60x60}
      - {series: 'splitsum_reports_rejected_total{job="splitsum-l",instance="a"}', values: 0+200x60}
      - {series: 'splitsum_disk_free_bytes{job="splitsum-l",instance="a"}', values: 3000-10x60}
      - {series: 'splitsum_disk_healthy{job="splitsum-l",instance="a"}', values: 0x60}
      - {series: 'splitsum_certificate_expiry_timestamp_seconds{job="splitsum-l",instance="a"}', values: 1000000x60}
      - {series: 'splitsum_reports_stored_total{job="splitsum-l",instance="a"}', values: 0+1000x60}
      - {series: 'splitsum_reports_aggregated_total{job="splitsum-l",instance="a"}', values: 0+1000x60}
      - {series: 'splitsum_jobs_finished_total{job="splitsum-l",instance="a"}', values: 0+10x60}
      - {series: 'splitsum_reports_refused_total{job="splitsum-l",instance="a"}', values: 0x60}
      - {series: 'splitsum_disk_reserve_bytes{job="splitsum-l",instance="a"}', values: 1000x60}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 55m
        exp_samples: [{value: 18}]
      - expr: count(ALERTS{alertstate="firing",alertname="SplitsumClusterDown"})
        eval_time: 55m
        exp_samples: [{value: 2}]
  - name: all is well
    interval: 1m
    input_series:
      - {series: 'up{job="splitsum-l",instance="a"}', values: 1x60}
      - {series: 'splitsum_ready{job="splitsum-l",instance="a"}', values: 1x60}
      - {series: 'splitsum_start_time_seconds{job="splitsum-l",instance="a"}', values: 1x45 2 3x20}
      - {series: 'splitsum_members{job="splitsum-l",instance="a"}', values: 1x60}
      - {series: 'splitsum_replicas_leaderless{job="splitsum-l",instance="a"}', values: 0x60}
      - {series: 'splitsum_replicas_recovering{job="splitsum-l",instance="a"}', values: 0x60}
      - {series: 'splitsum_alarms{job="splitsum-l",instance="a",kind="uploads_refused"}', values: 0x60}
      - {series: 'splitsum_replicas_halted{job="splitsum-l",instance="a"}', values: 0x60}
      - {series: 'splitsum_log_lines_dropped_total{job="splitsum-l",instance="a"}', values: 7x60}
      - {series: 'splitsum_requests_deferred_total{job="splitsum-l",instance="a"}', values: 0+5x60}
      - {series: 'splitsum_upload_entry_seconds_bucket{job="splitsum-l",instance="a",le="0.25"}', values: 0+100x60}
      - {series: 'splitsum_upload_entry_seconds_bucket{job="splitsum-l",instance="a",le="0.5"}', values: 0+100x60}
      - {series: 'splitsum_upload_entry_seconds_bucket{job="splitsum-l",instance="a",le="+Inf"}', values: 0+100x60}
      - {series: 'splitsum_oldest_pending_seconds{job="splitsum-l",instance="a"}', values: 300x60}
      - {series: 'splitsum_reports_rejected_total{job="splitsum-l",instance="a"}', values: 0+50x60}
      - {series: 'splitsum_disk_free_bytes{job="splitsum-l",instance="a"}', values: 3000-1x60}
      - {series: 'splitsum_disk_healthy{job="splitsum-l",instance="a"}', values: 1x60}
      - {series: 'splitsum_certificate_expiry_timestamp_seconds{job="splitsum-l",instance="a"}', values: 9000000x60}
      - {series: 'splitsum_reports_stored_total{job="splitsum-l",instance="a"}', values: 0+1000x60}
      - {series: 'splitsum_reports_aggregated_total{job="splitsum-l",instance="a"}', values: 0+1000x60}
      - {series: 'splitsum_jobs_finished_total{job="splitsum-l",instance="a"}', values: 0+10x60}
      - {series: 'splitsum_reports_refused_total{job="splitsum-l",instance="a"}', values: 0x60}
      - {series: 'splitsum_disk_reserve_bytes{job="splitsum-l",instance="a"}', values: 1000x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 55m, exp_samples: []}
