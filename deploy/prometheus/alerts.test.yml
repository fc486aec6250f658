# promtool test rules deploy/prometheus/alerts.test.yml
# A case with no exp_alerts must be quiet.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: each way of falling behind is lag, and a failover or a busy job's usual backlog is not
    interval: 1m
    input_series:
      - { series: 'tidemark_job_write_stall_seconds{job="tidemark", instance="a", stream_job="refused"}', values: 0 30 90 150 }
      - { series: 'tidemark_job_flushing_seconds{job="tidemark", instance="a", stream_job="stuck"}', values: 0 70 130 190 }
      - { series: 'tidemark_job_lag_offsets{job="tidemark", instance="a", stream_job="slow"}', values: 0 9000 18000 27000 }
      - { series: 'tidemark_job_records_total{job="tidemark", instance="a", stream_job="slow"}', values: 0+600x3 }
      - { series: 'tidemark_job_lag_offsets{job="tidemark", instance="a", stream_job="busy"}', values: 9000x3 }
      - { series: 'tidemark_job_records_total{job="tidemark", instance="a", stream_job="busy"}', values: 0+600000x3 }
      - { series: 'tidemark_job_write_stall_seconds{job="tidemark", instance="a", stream_job="busy"}', values: 0 5 5 0 }
    alert_rule_test:
      - { alertname: TidemarkLag, eval_time: 1m }
      - alertname: TidemarkLag
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: tidemark, stream_job: refused, severity: critical }
            exp_annotations: { summary: "The store is falling behind job refused." }
          - exp_labels: { job: tidemark, stream_job: stuck, severity: critical }
            exp_annotations: { summary: "The store is falling behind job stuck." }
          - exp_labels: { job: tidemark, stream_job: slow, severity: critical }
            exp_annotations: { summary: "The store is falling behind job slow." }

  - name: tails that are full half the time count, and one replay does not
    interval: 1m
    input_series:
      - { series: 'tidemark_job_full_tails{job="tidemark", instance="a", stream_job="fraud"}', values: 0x9 3 0 3 0 3 0 3 }
      - { series: 'tidemark_job_full_tails{job="tidemark", instance="a", stream_job="replay"}', values: 0x14 9 0 }
    alert_rule_test:
      - { alertname: TidemarkFullTails, eval_time: 9m }
      - alertname: TidemarkFullTails
        eval_time: 15m
        exp_alerts:
          - exp_labels: { job: tidemark, stream_job: fraud, severity: critical }
            exp_annotations: { summary: "Tasks of job fraud are blocked with full tails." }

  - name: a tree that keeps returning to its cap is debt, and a deep one at rest is not
    interval: 1m
    input_series:
      - { series: 'tidemark_job_max_runs{job="tidemark", instance="a", stream_job="fraud"}', values: 12 10 12 10 12 10 12 10 12 10 12 10 }
      - { series: 'tidemark_job_max_runs{job="tidemark", instance="a", stream_job="deep"}', values: 10x11 }
    alert_rule_test:
      - { alertname: TidemarkCompactionDebt, eval_time: 9m }
      - alertname: TidemarkCompactionDebt
        eval_time: 11m
        exp_alerts:
          - exp_labels: { job: tidemark, stream_job: fraud, severity: warning }
            exp_annotations: { summary: "Compactions of job fraud are behind." }

  - name: a standby that stays cold counts, and one that warms up does not
    interval: 1m
    input_series:
      - { series: 'tidemark_job_partitions{job="tidemark", instance="a", stream_job="fraud"}', values: 10x20 }
      - { series: 'tidemark_job_warm_standbys{job="tidemark", instance="a", stream_job="fraud"}', values: 7x20 }
      - { series: 'tidemark_job_partitions{job="tidemark", instance="a", stream_job="moved"}', values: 10x20 }
      - { series: 'tidemark_job_warm_standbys{job="tidemark", instance="a", stream_job="moved"}', values: 0+1x10 10x9 }
    alert_rule_test:
      - { alertname: TidemarkColdStandby, eval_time: 14m }
      - alertname: TidemarkColdStandby
        eval_time: 16m
        exp_alerts:
          - exp_labels: { job: tidemark, stream_job: fraud, severity: warning }
            exp_annotations: { summary: "3 partitions of job fraud have no warm standby." }

  - name: misses count by their share, unless they are few
    interval: 1m
    input_series:
      - { series: 'tidemark_job_reads_total{job="tidemark", instance="a", stream_job="fraud"}', values: 0+60000x20 }
      - { series: 'tidemark_job_misses_total{job="tidemark", instance="a", stream_job="fraud"}', values: 0+3000x20 }
      - { series: 'tidemark_job_reads_total{job="tidemark", instance="a", stream_job="large"}', values: 0+6000000x20 }
      - { series: 'tidemark_job_misses_total{job="tidemark", instance="a", stream_job="large"}', values: 0+3000x20 }
      - { series: 'tidemark_job_reads_total{job="tidemark", instance="a", stream_job="idle"}', values: 0+6x20 }
      - { series: 'tidemark_job_misses_total{job="tidemark", instance="a", stream_job="idle"}', values: 0+6x20 }
    alert_rule_test:
      - { alertname: TidemarkColdReads, eval_time: 14m }
      - alertname: TidemarkColdReads
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: tidemark, stream_job: fraud, severity: warning }
            exp_annotations: { summary: "Over 1% of the reads of job fraud wait for object storage." }

  - name: a lasting lack of memory or of disk counts, and one during a move does not
    interval: 1m
    input_series:
      - { series: 'tidemark_standbys_without_disk_cache{job="tidemark", instance="a"}', values: 2x16 }
      - { series: 'tidemark_evicted_filter_bytes{job="tidemark", instance="b"}', values: 9000x16 }
      - { series: 'tidemark_standbys_without_disk_cache{job="tidemark", instance="c"}', values: 0x10 2x5 }
    alert_rule_test:
      - { alertname: TidemarkNoRoom, eval_time: 14m }
      - alertname: TidemarkNoRoom
        eval_time: 16m
        exp_alerts:
          - exp_labels: { job: tidemark, instance: a, severity: warning }
            exp_annotations: { summary: "Node a has too little memory for its indexes and filters, or disk for its standbys." }
          - exp_labels: { job: tidemark, instance: b, severity: warning }
            exp_annotations: { summary: "Node b has too little memory for its indexes and filters, or disk for its standbys." }

  - name: silence and many errors are failures of storage, and a few errors are not
    interval: 1m
    input_series:
      - { series: 'tidemark_storage_silence_seconds{job="tidemark", instance="a"}', values: 0+60x6 }
      - { series: 'tidemark_storage_gets_total{job="tidemark", instance="b"}', values: 0+500x6 }
      - { series: 'tidemark_storage_puts_total{job="tidemark", instance="b"}', values: 0+100x6 }
      - { series: 'tidemark_storage_failures_total{job="tidemark", instance="b"}', values: 0+300x6 }
      - { series: 'tidemark_storage_gets_total{job="tidemark", instance="c"}', values: 0+500x6 }
      - { series: 'tidemark_storage_puts_total{job="tidemark", instance="c"}', values: 0+100x6 }
      - { series: 'tidemark_storage_failures_total{job="tidemark", instance="c"}', values: 0+6x6 }
    alert_rule_test:
      - { alertname: TidemarkStorageFailing, eval_time: 1m }
      - alertname: TidemarkStorageFailing
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: tidemark, instance: a, severity: critical }
            exp_annotations: { summary: "Object storage is failing for node a." }
          - exp_labels: { job: tidemark, instance: b, severity: critical }
            exp_annotations: { summary: "Object storage is failing for node b." }

  - name: a node that stays away is down, and one that restarts is not
    interval: 1m
    input_series:
      - { series: 'up{job="tidemark", instance="a"}', values: 0x6 }
      - { series: 'tidemark_lease_running{job="tidemark", instance="b"}', values: 0x6 }
      - { series: 'up{job="tidemark", instance="c"}', values: 1 0 0 1x3 }
    alert_rule_test:
      - { alertname: TidemarkNodeDown, eval_time: 4m }
      - alertname: TidemarkNodeDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: tidemark, instance: a, severity: warning }
            exp_annotations: { summary: "Node a is down, or has no lease." }
          - exp_labels: { job: tidemark, instance: b, severity: warning }
            exp_annotations: { summary: "Node b is down, or has no lease." }

  - name: a node in trouble is named with the reason
    interval: 1m
    input_series:
      - { series: 'tidemark_trouble{job="tidemark", instance="a", reason="slow_disk"}', values: 0 1 1 }
      - { series: 'tidemark_trouble{job="tidemark", instance="a", reason="unreachable"}', values: 0x2 }
    alert_rule_test:
      - { alertname: TidemarkNodeInTrouble, eval_time: 1m }
      - alertname: TidemarkNodeInTrouble
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: tidemark, instance: a, reason: slow_disk, severity: warning }
            exp_annotations: { summary: "Node a serves much worse than the others, and has no tasks: slow_disk." }

  - name: a node whose owners keep coming through standbys is named
    interval: 1m
    input_series:
      - { series: 'tidemark_relayed_requests_total{job="tidemark", instance="a"}', values: 0+100x7 }
      - { series: 'tidemark_relayed_requests_total{job="tidemark", instance="b"}', values: 0 100x6 }
    alert_rule_test:
      - alertname: TidemarkWorkerCutOff
        eval_time: 7m
        exp_alerts:
          - exp_labels: { job: tidemark, instance: a, severity: warning }
            exp_annotations: { summary: "A worker cannot reach node a, and goes through its standbys." }

  - name: corruption is told at once
    interval: 1m
    input_series:
      - { series: 'tidemark_corrupt_partitions{job="tidemark", instance="a"}', values: 0 1 }
    alert_rule_test:
      - { alertname: TidemarkCorruption, eval_time: 0m }
      - alertname: TidemarkCorruption
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: tidemark, severity: critical }
            exp_annotations: { summary: "An object in the bucket is corrupt or missing." }

  - name: a lost placement is told once for all nodes
    interval: 1m
    input_series:
      - { series: 'tidemark_placement_lost{job="tidemark", instance="a"}', values: 0 1 1 }
      - { series: 'tidemark_placement_lost{job="tidemark", instance="b"}', values: 0 1 1 }
    alert_rule_test:
      - { alertname: TidemarkPlacementLost, eval_time: 1m }
      - alertname: TidemarkPlacementLost
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: tidemark, severity: critical }
            exp_annotations: { summary: "The placement is corrupt or missing, so no node can join or take over." }

  - name: a keyring that stays unusable is told
    interval: 1m
    input_series:
      - { series: 'tidemark_unusable_access_files{job="tidemark", instance="a"}', values: 1x6 }
    alert_rule_test:
      - { alertname: TidemarkAccessFiles, eval_time: 4m }
      - alertname: TidemarkAccessFiles
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: tidemark, instance: a, severity: warning }
            exp_annotations: { summary: "Node a failed to reload its keyring or certificate." }

  - name: deletes that keep failing are told, and a few that fail by chance are not
    interval: 1m
    input_series:
      - { series: 'tidemark_undeleted_files{job="tidemark", instance="a"}', values: 1x20 }
      - { series: 'tidemark_failed_deletes_total{job="tidemark", instance="b"}', values: 0+60x20 }
      - { series: 'tidemark_undeleted_files{job="tidemark", instance="c"}', values: 9x5 0x14 }
      - { series: 'tidemark_failed_deletes_total{job="tidemark", instance="c"}', values: 0+1x20 }
    alert_rule_test:
      - { alertname: TidemarkDeletesFailing, eval_time: 14m }
      - alertname: TidemarkDeletesFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: tidemark, instance: a, severity: warning }
            exp_annotations: { summary: "Node a cannot delete objects, so the bucket keeps obsolete files." }
          - exp_labels: { job: tidemark, instance: b, severity: warning }
            exp_annotations: { summary: "Node b cannot delete objects, so the bucket keeps obsolete files." }
