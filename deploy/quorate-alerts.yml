# Prometheus alert rules for a party. They expect a scrape job named quorate.
groups:
  - name: quorate
    rules:
      - alert: QuoratePartyDown
        expr: up{job="quorate"} == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The party at {{ $labels.instance }} does not answer."}
      - alert: QuoratePartyNotReady
        expr: quorate_is_ready == 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The party is cut off, or cannot recover its data."}
      - alert: QuorateBelowQuorum
        expr: quorate_responsive_peer_count + 1 < quorate_quorum_size
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The party hears from no quorum. Unless only it is cut off, all jobs are paused."}
      - alert: QuorateNoSlack
        expr: quorate_responsive_peer_count + 1 == quorate_quorum_size and quorate_party_count > quorate_quorum_size
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "One more failure would pause the jobs."}
      - alert: QuoratePartyFenced
        expr: quorate_is_fenced == 1
        labels: {severity: critical}
        annotations: {summary: "Another process has this party's identity key. Stop one of the two."}
      - alert: QuorateDiskNotWritable
        expr: quorate_is_disk_writable == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The party's disk is full or failing."}
      - alert: QuorateDiskErrors
        expr: >-
          increase(quorate_failed_writes_total[15m]) + increase(quorate_failed_reads_total[15m])
          + increase(quorate_corrupted_blobs_total[15m]) > 0
        labels: {severity: warning}
        annotations: {summary: "The party's disk has failed a read or a write, or returned corrupted data."}
      - alert: QuorateFaultyParty
        expr: quorate_faulty_party == 1
        labels: {severity: warning}
        annotations: {summary: "The party of {{ $labels.bank }} has sent corrupted shares. Test its memory."}
      - alert: QuorateNoBbr
        expr: quorate_is_bbr_enabled == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The party cannot use BBR, so packet loss slows its links."}
      - alert: QuorateReleaseNotActive
        expr: quorate_is_release_active == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The party does not run the active release, and takes no part. See `quorate upgrade status`."}
      - alert: QuorateInstallationError
        expr: quorate_has_installation_error == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The installed release cannot take over. Run `quorate party check`."}
      - alert: QuorateReleaseFailed
        expr: quorate_has_failed_release == 1
        labels: {severity: warning}
        annotations: {summary: "The parties have returned from the installed release to the previous one."}
      - alert: QuorateReportFailed
        expr: quorate_consecutive_failure_count{series!=""} > 0
        labels: {severity: critical}
        annotations: {summary: "The last occurrence of {{ $labels.series }} failed."}
      - alert: QuorateJobsStalled
        expr: quorate_running_job_count > 0 and increase(quorate_finished_jobs_total[5m]) == 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "Jobs are due, and none has finished for 10 minutes."}
      - alert: QuorateCarriedInputExpiring
        expr: quorate_carried_input_expiry_timestamp_seconds - time() < 2 * 3600
        labels: {severity: critical}
        annotations: {summary: "The carried input of {{ $labels.bank }} to {{ $labels.series }} expires within 2 hours, or has expired."}
      - alert: QuorateBankNotSubmitting
        expr: quorate_stale_bank{series!=""} == 1 or quorate_absent_bank{series!=""} == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.bank }} did not submit to the last occurrence of {{ $labels.series }}."}
