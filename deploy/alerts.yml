# Alert rules for Prometheus. Name this file under `rule_files`, and scrape /metrics on every node: see docs/cluster.md.
# The rules are for one cluster. With several, add `by (job)` to each aggregation.
groups:
  - name: seamline
    rules:
      - alert: SeamlineUnreachable
        expr: absent(seamline_ready)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: No node answers Prometheus.
      - alert: SeamlineHasNoLeader
        expr: max(seamline_ready) == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: All jobs stand still. Bring core nodes back, or see docs/recovering.md.
      - alert: SeamlineNodeCutOff
        expr: seamline_ready == 0 and on () max(seamline_ready) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is up, and does not hear the leader."
      - alert: SeamlineJobPaused
        expr: sum(seamline_jobs{state="paused"}) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A job cannot go on. `seamline jobs` says why.
      - alert: SeamlineJobFailed
        expr: max(seamline_jobs{state="failed"}) > max(seamline_jobs{state="failed"} offset 30m)
        labels: { severity: warning }
        annotations:
          summary: A job has failed in the last half hour. `seamline jobs` says why.
      - alert: SeamlineNodeStraggles
        expr: max by (node) (seamline_node_straggling) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is silent, or much slower than most nodes."
      - alert: SeamlineQueueIsLong
        expr: sum(seamline_jobs{state="queued"}) > 0
        for: 1h
        labels: { severity: info }
        annotations:
          summary: The queue has not been empty for an hour. seamline_workers_wanted says how many workers would help.
