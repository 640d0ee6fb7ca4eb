# Alert rules for Prometheus. They expect one job for each cluster, with a name that starts with "splitsum".
# docs/reference/monitoring.md says what to do about each.
groups:
  - name: splitsum
    rules:
      - alert: SplitsumNodeDown
        expr: up{job=~"splitsum.*"} == 0
        for: 3m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer"}

      # A node that is back within seconds of each crash is never down for long enough. A rolling upgrade starts it once.
      - alert: SplitsumNodeRestarting
        expr: changes(splitsum_start_time_seconds[15m]) > 2
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has started {{ $value }} times in 15 minutes"}

      # Service discovery drops a dead node, which then has no `up` at all.
      - alert: SplitsumNodeNotScraped
        expr: max by (job) (splitsum_members) - count by (job) (up{job=~"splitsum.*"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} members of {{ $labels.job }} are not scraped"}

      - alert: SplitsumClusterDown
        expr: (max by (job) (splitsum_ready) or 0 * count by (job) (up{job=~"splitsum.*"})) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No node of {{ $labels.job }} is ready"}

      - alert: SplitsumNodeNotReady
        expr: splitsum_ready == 0
        for: 3m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} runs, but cannot take reports"}

      - alert: SplitsumNoLeader
        expr: splitsum_replicas_leaderless > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} hears from no leader in {{ $value }} groups"}

      - alert: SplitsumReplicaBehind
        expr: splitsum_replicas_recovering > 0 or splitsum_followers_behind > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} replicas on {{ $labels.instance }}, or led by it, are behind"}

      - alert: SplitsumReplicaHalted
        expr: splitsum_replicas_halted > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} replicas on {{ $labels.instance }} have halted, and `status` says why"}

      # This covers every kind of alarm. The next rule is quicker for those that mean lost reports.
      - alert: SplitsumAlarm
        expr: splitsum_alarms > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has raised {{ $labels.kind }}"}

      - alert: SplitsumLosingReports
        expr: splitsum_alarms{kind=~"clients_turned_away|requests_deferred|uploads_refused|reports_rejected"} > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has raised {{ $labels.kind }}, and `status` says why"}

      # Many clients never retry, so a 503 is lost data.
      - alert: SplitsumRequestsDeferred
        expr: >
          sum by (job) (rate(splitsum_requests_deferred_total[5m]))
          > 0.01 * sum by (job) (rate(splitsum_reports_stored_total[5m]) + rate(splitsum_jobs_finished_total[5m]))
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.job }} answers {{ $value | humanize }} requests a second with 503"}

      - alert: SplitsumUploadsSlow
        expr: histogram_quantile(0.99, sum by (job, instance, le) (rate(splitsum_upload_entry_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The slowest uploads to {{ $labels.instance }} take {{ $value | humanizeDuration }}"}

      # A report from the near future is held for up to five minutes.
      - alert: SplitsumBacklogOld
        expr: max by (job) (splitsum_oldest_pending_seconds) > 900
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A report in {{ $labels.job }} has waited {{ $value | humanizeDuration }}"}

      - alert: SplitsumReportsRejected
        expr: >
          sum by (job) (rate(splitsum_reports_rejected_total[15m]) + rate(splitsum_reports_refused_total[15m]))
          > 0.1 * sum by (job) (rate(splitsum_reports_aggregated_total[15m]))
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.job }} refuses or rejects {{ $value | humanize }} reports a second"}

      - alert: SplitsumDiskFilling
        expr: predict_linear(splitsum_disk_free_bytes[30m], 4 * 3600) < splitsum_disk_reserve_bytes
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} will be down to its reserve within four hours"}

      - alert: SplitsumDiskFailing
        expr: splitsum_disk_healthy == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} is full, failing or hung"}

      - alert: SplitsumLogLinesDropped
        expr: increase(splitsum_log_lines_dropped_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot write its log"}

      - alert: SplitsumCertificateExpiring
        expr: splitsum_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.port }} certificate of {{ $labels.instance }} has {{ $value | humanizeDuration }} left"
