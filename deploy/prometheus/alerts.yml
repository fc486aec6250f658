# Each alert has a runbook under its name in docs/runbooks.md. The nodes are taken to be scraped
# as the Prometheus job "tidemark". A stream processing job is the label stream_job.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkLag
        # A write stall, a stuck flush, or an owner that stays far ahead of what is applied.
        expr: |
          max by (job, stream_job) (tidemark_job_write_stall_seconds) > 15
          or max by (job, stream_job) (tidemark_job_flushing_seconds) > 60
          or sum by (job, stream_job) (tidemark_job_lag_offsets)
            > 15 * sum by (job, stream_job) (rate(tidemark_job_records_total[2m])) + 1000
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The store is falling behind job {{ $labels.stream_job }}."

      - alert: TidemarkFullTails
        # Tails that fill again and again slow a job as surely as one that stays full.
        expr: max by (job, stream_job) (avg_over_time((tidemark_job_full_tails > bool 0)[5m:15s])) > 0.2
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Tasks of job {{ $labels.stream_job }} are blocked with full tails."

      - alert: TidemarkCompactionDebt
        expr: max by (job, stream_job) (max_over_time(tidemark_job_max_runs[2m])) >= 11
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Compactions of job {{ $labels.stream_job }} are behind."

      - alert: TidemarkColdStandby
        # A partition with no standby at all counts too.
        expr: sum by (job, stream_job) (tidemark_job_partitions - tidemark_job_warm_standbys) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} partitions of job {{ $labels.stream_job }} have no warm standby."

      - alert: TidemarkColdReads
        expr: |
          sum by (job, stream_job) (rate(tidemark_job_misses_total[5m]))
            > 0.01 * sum by (job, stream_job) (rate(tidemark_job_reads_total[5m])) + 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Over 1% of the reads of job {{ $labels.stream_job }} wait for object storage."

      - alert: TidemarkNoRoom
        expr: tidemark_standbys_without_disk_cache > 0 or tidemark_evicted_filter_bytes > 0 or tidemark_tasks_without_memory > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.instance }} has too little memory for its indexes and filters, or disk for its standbys."

      - alert: TidemarkStorageFailing
        expr: |
          tidemark_storage_silence_seconds > 15
          or rate(tidemark_storage_failures_total[5m])
            > 0.2 * (rate(tidemark_storage_gets_total[5m]) + rate(tidemark_storage_puts_total[5m]))
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Object storage is failing for node {{ $labels.instance }}."

      - alert: TidemarkDeletesFailing
        # The second part is for the leases of members that have left, which are not files.
        expr: tidemark_undeleted_files > 0 or rate(tidemark_failed_deletes_total[5m]) > 0.1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.instance }} cannot delete objects, so the bucket keeps obsolete files."

      - alert: TidemarkNodeDown
        expr: up{job="tidemark"} == 0 or tidemark_lease_running == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.instance }} is down, or has no lease."

      - alert: TidemarkNodeInTrouble
        expr: tidemark_trouble > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.instance }} serves much worse than the others, and has no tasks: {{ $labels.reason }}."

      - alert: TidemarkWorkerCutOff
        expr: rate(tidemark_relayed_requests_total[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A worker cannot reach node {{ $labels.instance }}, and goes through its standbys."

      - alert: TidemarkCorruption
        expr: sum by (job) (tidemark_corrupt_partitions) > 0
        labels: { severity: critical }
        annotations:
          summary: "An object in the bucket is corrupt or missing."

      - alert: TidemarkPlacementLost
        expr: max by (job) (tidemark_placement_lost) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The placement is corrupt or missing, so no node can join or take over."

      - alert: TidemarkAccessFiles
        expr: tidemark_unusable_access_files > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.instance }} failed to reload its keyring or certificate."
