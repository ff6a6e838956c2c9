# The rules assume one job per cluster, as in prometheus.yml. docs/operations/alerts.md says what to do about each alert.
groups:
  - name: rushkv-availability
    rules:
      - alert: RushKVPartitionsUnavailable
        # Without a manager leader, only the servers can tell.
        expr: |
          (max by (job) (rushkv_cluster_unavailable_partitions) or sum by (job) (rushkv_unavailable_primaries)) > 0
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} partitions do not serve"
          runbook: docs/operations/alerts.md#rushkvpartitionsunavailable
      - alert: RushKVSingleCopy
        expr: max by (job) (rushkv_cluster_single_copy_partitions) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} partitions have one working copy"
          runbook: docs/operations/alerts.md#rushkvsinglecopy
      - alert: RushKVNoManagerLeader
        expr: count by (job) (up{job=~"rushkv.*"}) unless sum by (job) (rushkv_manager_is_leader) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No manager leads, so no partition can fail over
          runbook: docs/operations/alerts.md#rushkvnomanagerleader
      - alert: RushKVDiskFull
        expr: rushkv_disk_space_level == 2
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has a full disk, so its partitions refuse new data"
          runbook: docs/operations/alerts.md#rushkvdiskfull
      - alert: RushKVPartitionsDegraded
        expr: max by (job) (rushkv_cluster_degraded_partitions) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} partitions lack a copy"
          runbook: docs/operations/alerts.md#rushkvpartitionsdegraded
      - alert: RushKVServersDown
        expr: max by (job, state) (rushkv_cluster_servers{state=~"down|unfit"}) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} servers are {{ $labels.state }}"
          runbook: docs/operations/alerts.md#rushkvserversdown
      - alert: RushKVManagersDown
        expr: max by (job) (rushkv_cluster_down_managers) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} managers are down"
          runbook: docs/operations/alerts.md#rushkvmanagersdown
      - alert: RushKVScrapeFailing
        expr: up{job=~"rushkv.*"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} sends no metrics"
          runbook: docs/operations/alerts.md#rushkvscrapefailing

  - name: rushkv-latency
    rules:
      - alert: RushKVLatencyOverTarget
        # The p99 exceeds 5 ms exactly if fewer than 99% of the requests fall in that bucket.
        expr: |
          1 - sum by (job, kind) (rate(rushkv_request_latency_seconds_bucket{le="0.005"}[1m]))
            / sum by (job, kind) (rate(rushkv_request_latency_seconds_count[1m])) > 0.01
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of {{ $labels.kind }}s take longer than 5 ms"
          runbook: docs/operations/alerts.md#rushkvlatencyovertarget
      - alert: RushKVRequestsFailing
        expr: sum by (job) (rate(rushkv_refusals_total[1m]) + rate(rushkv_uncertain_writes_total[1m])) > 0
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanize }} requests per second get TRYAGAIN or UNCERTAIN"
          runbook: docs/operations/alerts.md#rushkvrequestsfailing
      - alert: RushKVProxyLatencyOverTarget
        expr: |
          1 - sum by (job, kind) (rate(rushkv_proxy_request_latency_seconds_bucket{le="0.005"}[1m]))
            / sum by (job, kind) (rate(rushkv_proxy_request_latency_seconds_count[1m])) > 0.01
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of {{ $labels.kind }}s at the proxies take longer than 5 ms"
          runbook: docs/operations/alerts.md#rushkvproxylatencyovertarget
      - alert: RushKVProxyFailing
        expr: |
          sum without (outcome) (rate(rushkv_proxy_failures_total[1m])) + rate(rushkv_proxy_refused_connections_total[1m])
            + rate(rushkv_proxy_evicted_connections_total[1m]) > 0
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} keeps failing requests, or refusing or closing connections"
          runbook: docs/operations/alerts.md#rushkvproxyfailing
      - alert: RushKVLongOutage
        # Prometheus 3 stores the bound as 1.0.
        expr: |
          sum by (job) (increase(rushkv_reconfiguration_outage_seconds_count[10m]))
            - sum by (job) (increase(rushkv_reconfiguration_outage_seconds_bucket{le=~"1|1.0"}[10m])) > 0.5
        labels: { severity: warning }
        annotations:
          summary: A reconfiguration stopped a partition for more than 1 s
          runbook: docs/operations/alerts.md#rushkvlongoutage
      - alert: RushKVFrequentPauses
        expr: rate(rushkv_pause_seconds_sum[5m]) > 0.01
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is paused {{ $value | humanizePercentage }} of the time"
          runbook: docs/operations/alerts.md#rushkvfrequentpauses

  - name: rushkv-maintenance
    rules:
      - alert: RushKVDiskSpaceLow
        # On a small volume, the server's working space exceeds that share.
        expr: |
          rushkv_disk_free_bytes / rushkv_disk_size_bytes < 0.15
            or (rushkv_disk_free_bytes / rushkv_disk_size_bytes and rushkv_disk_space_level > 0)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left"
          runbook: docs/operations/alerts.md#rushkvdiskspacelow
      - alert: RushKVCompactionBehind
        expr: rushkv_compaction_debt_bytes > clamp_min(rushkv_engine_bytes / 2, 2 ^ 30)
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B left to compact"
          runbook: docs/operations/alerts.md#rushkvcompactionbehind
      - alert: RushKVCopiesStalled
        expr: max by (job) (rushkv_cluster_copies > 0 and changes(rushkv_cluster_copy_sent_bytes[2m]) == 0)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} copies make no progress"
          runbook: docs/operations/alerts.md#rushkvcopiesstalled
      - alert: RushKVArchiveBehind
        expr: rushkv_archive_lag_seconds > 60
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has writes of {{ $value }} s that the archive cannot restore"
          runbook: docs/operations/alerts.md#rushkvarchivebehind
      - alert: RushKVArchiveGap
        expr: increase(rushkv_archive_gaps_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has left a gap in the archive"
          runbook: docs/operations/alerts.md#rushkvarchivegap
      - alert: RushKVStandbyBehind
        expr: rushkv_standby_lag_seconds > 30
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The standby of {{ $labels.instance }} may lack the writes of {{ $value }} s"
          runbook: docs/operations/alerts.md#rushkvstandbybehind
      - alert: RushKVItemsUndelivered
        expr: rushkv_pending_returns > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has the only copy of the items of {{ $value }} pops"
          runbook: docs/operations/alerts.md#rushkvitemsundelivered
      - alert: RushKVCredentialsReloadFailed
        expr: rushkv_credentials_reload_failed == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} still uses its previous users and certificates"
          runbook: docs/operations/alerts.md#rushkvcredentialsreloadfailed
      - alert: RushKVCertificateExpiring
        expr: rushkv_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within a week"
          runbook: docs/operations/alerts.md#rushkvcertificateexpiring
      - alert: RushKVMixedVersions
        expr: count by (job) (count by (job, version) (rushkv_build_info)) > 1
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} versions of RushKV are running"
          runbook: docs/operations/alerts.md#rushkvmixedversions
