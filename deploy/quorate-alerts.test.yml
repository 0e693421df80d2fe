# promtool test rules deploy/quorate-alerts.test.yml
rule_files: [quorate-alerts.yml]
tests:
  - name: a healthy party raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="quorate"}', values: 1x20}
      - {series: 'quorate_is_ready', values: 1x20}
      - {series: 'quorate_responsive_peer_count', values: 7x20}
      - {series: 'quorate_quorum_size', values: 7x20}
      - {series: 'quorate_party_count', values: 11x20}
      - {series: 'quorate_is_fenced', values: 0x20}
      - {series: 'quorate_is_disk_writable', values: 1x20}
      - {series: 'quorate_failed_writes_total', values: 3x20}
      - {series: 'quorate_failed_reads_total', values: 0x20}
      - {series: 'quorate_corrupted_blobs_total', values: 0x20}
      - {series: 'quorate_is_bbr_enabled', values: 1x20}
      - {series: 'quorate_is_release_active', values: 1x20}
      - {series: 'quorate_has_installation_error', values: 0x20}
      - {series: 'quorate_has_failed_release', values: 0x20}
      - {series: 'quorate_consecutive_failure_count{series="hourly"}', values: 0x20}
      - {series: 'quorate_running_job_count', values: 2x20}
      - {series: 'quorate_finished_jobs_total', values: 0+1x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="quorate"}', values: 0x20}
      - {series: 'quorate_is_ready', values: 0x20}
      - {series: 'quorate_responsive_peer_count{instance="a"}', values: 6x20}
      - {series: 'quorate_quorum_size{instance="a"}', values: 7x20}
      - {series: 'quorate_party_count{instance="a"}', values: 11x20}
      - {series: 'quorate_responsive_peer_count{instance="b"}', values: 5x20}
      - {series: 'quorate_quorum_size{instance="b"}', values: 7x20}
      - {series: 'quorate_is_fenced', values: 1x20}
      - {series: 'quorate_is_disk_writable', values: 0x20}
      - {series: 'quorate_failed_writes_total', values: 0x20}
      - {series: 'quorate_failed_reads_total', values: 0x20}
      - {series: 'quorate_corrupted_blobs_total', values: 0+1x20}
      - {series: 'quorate_faulty_party{bank="bank-03"}', values: 1x20}
      - {series: 'quorate_is_bbr_enabled', values: 0x20}
      - {series: 'quorate_is_release_active', values: 0x20}
      - {series: 'quorate_has_installation_error', values: 1x20}
      - {series: 'quorate_has_failed_release', values: 1x20}
      - {series: 'quorate_consecutive_failure_count{series="hourly"}', values: 1x20}
      - {series: 'quorate_running_job_count', values: 2x20}
      - {series: 'quorate_finished_jobs_total', values: 9x20}
      - {series: 'quorate_stale_bank{series="hourly",bank="bank-03"}', values: 1x20}
      - {series: 'quorate_carried_input_expiry_timestamp_seconds{series="hourly",bank="bank-03"}', values: 7200x20}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 20m
        exp_samples: [{labels: "{}", value: 16}]
  - name: a restatement that reuses a carried input raises no alert
    interval: 1m
    input_series:
      - {series: 'quorate_stale_bank{series="",bank="bank-03"}', values: 1x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
