# "critical": requests fail, or data has been lost. "warning": nothing fails yet, but there is less to spare.
# Whichever fires, start with `berth status`. docs/operations/monitoring.md describes the metrics.
groups:
  - name: berth-requests
    rules:
      - alert: BerthRequestsFailing
        expr: sum by (dc) (rate(berth_requests_failed_total[2m])) > 0.01 * sum by (dc) (rate(berth_request_seconds_count[2m]))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: More than 1% of the requests that come in at {{ $labels.dc }} fail.
          description: berth_request_errors_total says with which code, and `berth status` why.

      - alert: BerthOverloaded
        expr: sum by (dc, cause) (rate(berth_refusals_total[2m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.dc }} refuses {{ $value | humanize }} requests a second for overload, with the cause "{{ $labels.cause }}".'
          description: For "actor", spread the calls over more keys. For "saves", look at the disks. For "rate", a namespace is over its limit. Otherwise add hosts or nodes, whichever are out of CPU.

      - alert: BerthCallsSlow
        expr: histogram_quantile(0.99, sum by (dc, le) (rate(berth_request_seconds_bucket{op="call"}[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The slowest 1% of the calls that come in at {{ $labels.dc }} take {{ $value | humanizeDuration }}.
          description: That includes the handlers' own time. If berth_commit_seconds is low, trace a slow call.

      - alert: BerthHandlersPanicking
        expr: sum by (dc) (rate(berth_request_errors_total{code=~"actor_panic|actor_timeout"}[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Handlers that are called from {{ $labels.dc }} panic, or overrun their deadlines.
          description: The fault is in an actor's code. Its host's log has each panic.

  - name: berth-shards
    rules:
      - alert: BerthNodeDown
        expr: up{job="berth"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} in {{ $labels.dc }} does not answer.'
          description: Start it again, on its own disk if it still has one. Until it is ready, shards stop whenever another node there is down too. If this fires for every node, Prometheus's token may have expired.

      - alert: BerthNodeNotReady
        expr: berth_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} in {{ $labels.dc }} is running, but not ready.'
          description: Its /readyz says what it waits for.

      - alert: BerthShardsNotServing
        expr: min by (dc) (berth_shards_leaderless) + sum by (dc) (berth_shards_waiting) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} shards of {{ $labels.dc }} do not serve.'
          description: '`berth status` says which node or datacenter each waits for, and what to do.'

      - alert: BerthLeadersFlapping
        expr: sum by (dc) (increase(berth_elections_won_total[15m])) > 10 * sum by (dc) (berth_shards_led > 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The shards of {{ $labels.dc }} keep changing their leaders.
          description: Unless its nodes are being restarted, look for one that is short of CPU, or whose disk or network stalls.

      - alert: BerthReplicaBehind
        expr: sum by (dc, peer) (berth_replica_lag_entries and berth_peer_up == 1) > 10000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.peer }} is {{ $value | humanize }} entries behind.'
          description: If that does not fall, look at its disk. Until it has caught up, avoid restarting another node of {{ $labels.dc }}.

      - alert: BerthStateLost
        # A node that has just started may have counted it before it was first scraped.
        expr: increase(berth_data_losses_total[1h]) > 0 or (berth_data_losses_total > 0 and time() - process_start_time_seconds < 3600)
        labels: {severity: critical}
        annotations:
          summary: A shard that {{ $labels.instance }} leads has found that {{ $labels.dc }} lost its data.
          description: Its actors that are homed there have lost their state, or their last writes, and are told so. `berth status` names the shards, and says up to when their state is complete.

  - name: berth-hosts
    rules:
      - alert: BerthNoHosts
        expr: max by (dc) (berth_hosts{state="serving"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.dc }} has no host that takes actors.'
          description: No actor that is homed there can wake. Start a host there.

      - alert: BerthHostsDying
        # Every shard counts each lapse.
        expr: sum by (dc) (increase(berth_lease_lapses_total{lease="host"}[15m])) / sum by (dc) (berth_shards_led > 0) > 2.5
        labels: {severity: warning}
        annotations:
          summary: Hosts in {{ $labels.dc }} crash or freeze, and each time their actors wait some seconds.
          description: Stop hosts with SIGTERM. Look for one that runs out of memory, or a handler that blocks its event loop.

      - alert: BerthShortOfMemory
        expr: berth_memory_pressure >= 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} is near its memory budget, and wakes no actors.'
          description: See which share is full with `berth status --nodes`. Raise its budget, or add nodes.

  - name: berth-network
    rules:
      - alert: BerthDatacenterUnreachable
        expr: max by (dc, to) (berth_datacenter_reachable) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.dc }} has no way to {{ $labels.to }}.'
          description: Neither can call the other's actors. Mend the links, or start the nodes. Declare a datacenter lost only if it is off for good.

      - alert: BerthLinkCut
        expr: max by (dc, to) (berth_datacenter_linked) == 0 and max by (dc, to) (berth_datacenter_reachable) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Traffic from {{ $labels.dc }} to {{ $labels.to }} goes round by another datacenter.
          description: Nothing fails, but it is slower. Mend the link.

      - alert: BerthDatacenterBehind
        expr: sum by (dc, home) (berth_feed_lag_entries) > 1000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.dc }} lacks {{ $value | humanize }} decisions of {{ $labels.home }}.'
          description: Until it has them, get-or-create of that home's actors crosses the wide area. After a cut this should fall by itself.

      - alert: BerthFailedOver
        expr: time() - max by (home) (berth_failover_last_timestamp_seconds) < 900
        labels: {severity: warning}
        annotations:
          summary: Actors failed over from {{ $labels.home }} {{ $value | humanizeDuration }} ago.
          description: They go on elsewhere, and none goes back by itself. Until that datacenter is back or declared lost, the homes whose standby it is cannot fail over. `berth status` says what happened.

      - alert: BerthFailoverStuck
        # A home that is cut off cannot hear that its actors have gone on, so the word of a datacenter that has ended its leases counts.
        expr: >
          max(berth_failover_waiting_actors) > 0 or
          max(berth_failover_stopped_shards > 0 unless on (dc) label_replace(count by (home) (
            sum by (dc, home) (berth_failover_actors) == 0 and max by (dc, home) (berth_failover_last_timestamp_seconds) > 0),
            "dc", "$1", "home", "(.*)"))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Some actors that fail over by themselves are running nowhere.
          description: Their home has no lease, and no other datacenter has taken them. `berth status` says what is in the way.

      - alert: BerthArchiveBehind
        expr: max by (dc) (berth_archive_age_seconds) > 3 * max by (dc) (berth_archive_interval_seconds > 0) + 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The newest pass of the archive of {{ $labels.dc }} is {{ $value | humanizeDuration }} old.
          description: Its actors cannot be restored to any moment since. See whether `berth archive` is running, and read its log.

      - alert: BerthStandbyBehind
        expr: max by (dc) (berth_standby_lag_seconds) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The second copy of the state in {{ $labels.dc }} is {{ $value | humanizeDuration }} behind.
          description: If that datacenter is destroyed now, its writes of that time may be lost. `berth status` says whether the standby is out of reach, full, or being seeded.

      - alert: BerthStandbyBacklogStuck
        expr: max by (dc) (berth_standby_stuck_lag_seconds) > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The second copy of the state in {{ $labels.dc }} is {{ $value | humanizeDuration }} behind, and is not catching up.
          description: This does not pass by itself. `berth status` says whether the standby is out of reach or full. If it is neither, a link, CPU or disk is too slow for the writes.

      - alert: BerthStandbySlow
        expr: max by (dc) (berth_standby_steady_lag_seconds) > 2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: New writes in {{ $labels.dc }} take {{ $value | humanizeDuration }} to reach their standby.
          description: Writers are being slowed for it. Look for a slow link, or for nodes that are short of CPU or disk at either end.

  - name: berth-machines
    rules:
      - alert: BerthWritesRefusedForSpace
        expr: max by (dc) (max_over_time(berth_disk_refusing[1m])) == 1
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.dc }} refuses creates, and writes that grow an actor, since its disks are full.'
          description: Destroy actors, delete state, or add disk space or nodes. Reads go on, and writes resume by themselves. `berth status` names the node.

      - alert: BerthDiskFull
        expr: berth_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.instance }} in {{ $labels.dc }} has dropped out of its shards, since its disk is full.'
          description: Make room, and it carries on by itself. Never delete its own files. The other nodes there may be about as full.

      - alert: BerthDiskFilling
        expr: berth_disk_free_bytes < 2^30 or berth_disk_free_bytes < 2 * berth_disk_reserve_bytes or (predict_linear(berth_disk_free_bytes[6h], 24 * 3600) < 0 and berth_disk_free_bytes < berth_disk_bytes)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.instance }} in {{ $labels.dc }} is almost full, or will be within a day.
          description: Make room, or add nodes. Writes are refused at berth_disk_reserve_bytes.

      - alert: BerthDiskSlow
        expr: histogram_quantile(0.99, sum by (dc, instance, le) (rate(berth_log_sync_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The slowest 1% of the syncs of {{ $labels.instance }} in {{ $labels.dc }} take {{ $value | humanizeDuration }}.
          description: Every call that writes waits for two of three such disks. Look for something else that uses this one.

      - alert: BerthCertificateExpiring
        expr: berth_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: A certificate of {{ $labels.instance }} has {{ $value | humanizeDuration }} left.
          description: Once it has expired, no new connection can be made. Replace its files, which the node reads again by itself.

      - alert: BerthVersionsDiffer
        expr: count(count by (version) (berth_node_info)) > 1
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: The nodes run {{ $value }} different versions.
          description: Restart the rest with the new release, and then run `berth upgrade finish`.
