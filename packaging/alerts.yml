# Prometheus alert rules. Every box reports the whole cluster, so each rule folds the boxes' answers into one.
# Clusters are told apart by their job, or by a label `cluster` on their targets.
groups:
  - name: tandem
    rules:
      - alert: TandemUnreachable
        # A dead cluster has no series of its own, so it is known by its job's name or by those that it had.
        expr: |
          group by (job, cluster) (up{job=~"tandem.*"} or last_over_time(tandem_in_touch[1d]))
            unless on (job, cluster) tandem_in_touch == 1
            or on () absent(tandem_in_touch == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No box that hears a majority can be scraped. Run `tandem status`.
      - alert: TandemShardsStopped
        expr: max by (job, cluster) (tandem_shards{state=~"stopped|lost"} and on (job, instance) tandem_in_touch == 1) > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: Some processes are not answering. `tandem status` says why.
      - alert: TandemNotRepairing
        expr: max by (job, cluster) (tandem_healthy) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Some shard lacks three complete copies, or etcd lacks a seat. Run `tandem status`.
      - alert: TandemCopiesDiverged
        expr: max by (job, cluster, box) (increase(tandem_box_divergences_total[15m])) > 0
        labels: {severity: page}
        annotations:
          summary: A handler is not deterministic. `tandem status` names the process and the event.
      - alert: TandemNoBoxToSpare
        expr: max by (job, cluster) (tandem_boxes_can_lose) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Losing one more box would stop processes. Start the boxes that are down, or add one.
      - alert: TandemCannotLoseZone
        expr: max by (job, cluster) (tandem_can_lose_zone) == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Losing a zone may stop processes. Start the boxes that are down, or even out the zones.
      - alert: TandemBoxDown
        expr: min by (job, cluster, box) (tandem_box_state{state="down"} and on (job, instance) tandem_in_touch == 1) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Box {{ $labels.box }} is down. Start it, or `tandem box remove` it.
      - alert: TandemProcessesParked
        expr: max by (job, cluster, type) (tandem_processes_parked) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: A handler of {{ $labels.type }} failed. See `tandem ps --parked`.
      - alert: TandemBacklogGrowing
        expr: max by (job, cluster, consumer) (tandem_consumer_quota_percent) >= 50
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: Consumer {{ $labels.consumer }} has used half of its quota. Start its reader, raise its quota or delete it.
      - alert: TandemBacklogFull
        # A reader that is only too slow makes room now and then, so the figure dips below 100.
        expr: max by (job, cluster, consumer) (max_over_time(tandem_consumer_quota_percent[1m])) >= 100
        labels: {severity: page}
        annotations:
          summary: Consumer {{ $labels.consumer }} is at its quota, so the processes that feed it are pushed back.
      - alert: TandemServiceFailing
        expr: max by (job, cluster, service) (tandem_service_calls_failing) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Calls to the service {{ $labels.service }} keep failing. `tandem service list` says how.
      - alert: TandemServiceNotSet
        expr: max by (job, cluster, service) (tandem_service_set) == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: Calls wait for the service {{ $labels.service }}, which has no address. Run `tandem service set`.
      - alert: TandemBackupNotFollowing
        expr: |
          min by (job, cluster) (tandem_backup_age_seconds)
            > 2 * max by (job, cluster) (tandem_backup_interval_seconds) + 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No cut has been stored lately. See whether `tandem backup --follow` runs, and what it prints.
      - alert: TandemBackupOld
        expr: min by (job, cluster) (tandem_backup_age_seconds) > 26 * 3600
        labels: {severity: ticket}
        annotations:
          summary: The last backup is more than a day old. Run `tandem backup`.
      - alert: TandemBoxClockWrong
        expr: max by (job, cluster, box) (abs(tandem_box_clock_error_seconds)) > 2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The clock of {{ $labels.box }} differs from the cluster's.
      - alert: TandemClusterClockWrong
        expr: min by (job, cluster) (abs(tandem_clock_seconds - timestamp(tandem_clock_seconds))) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The cluster's clock differs from Prometheus's by over a minute, so timers fire at the wrong time.
