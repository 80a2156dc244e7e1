# Prometheus alert rules for a Muster fleet. Scrape /metrics on every voter's
# HTTP port; each series names its own fleet, group and slot. A "page" means
# that sessions are unavailable or one failure from it; a "ticket" can wait for
# the morning. docs/runbook.md has the procedures.
groups:
  - name: muster-availability
    rules:
      - alert: MusterRecoveryRequired
        expr: max by (fleet, group) (muster_state{state="recovery-required"}) == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: Group {{ $labels.group }} has lost its majority or has been rolled back, and will not restart by itself.
          action: Bring back the missing voters, or run `muster recover --group {{ $labels.group }}` and read its plan.

      - alert: MusterNoLeader
        expr: max by (fleet, group) (muster_leader) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Group {{ $labels.group }} has no leader, so its sessions are unavailable.
          action: Run `muster status`. The group needs three voters that can reach each other.

      - alert: MusterGroupUnreachable
        expr: >-
          max by (fleet, group) (last_over_time(muster_leader[1d]))
          unless max by (fleet, group) (muster_leader)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No voter of group {{ $labels.group }} can be scraped.
          action: Run `muster status`, and start the group's voters.

      - alert: MusterNoSlack
        expr: sum by (fleet, group) (max by (fleet, group, slot) (muster_state{state="serving"})) == 3
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Group {{ $labels.group }} is down to three voters, and one more loss stops it.
          action: Stop any drain or upgrade, and run `muster status`.

      - alert: MusterVoterMissing
        expr: sum by (fleet, group) (max by (fleet, group, slot) (muster_state{state="serving"})) == 4
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Group {{ $labels.group }} has four voters serving.
          action: Run `muster status` to see which slot is missing, and why.

  - name: muster-storage
    rules:
      - alert: MusterFork
        expr: increase(muster_forks_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: Two eras of group {{ $labels.group }} both committed writes.
          action: Keep every data directory, and read the plan of `muster recover --group {{ $labels.group }}`.

      - alert: MusterCopyRefused
        expr: muster_state{state="refused"} == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A process for group {{ $labels.group }} slot {{ $labels.slot }} is refused, as a copy or on outdated storage.
          action: Stop it, or give it the slot with the `muster replace` that its status shows.

      - alert: MusterDiskFailed
        expr: increase(muster_disk_failures_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: The storage of group {{ $labels.group }} slot {{ $labels.slot }} failed, filled up or was swapped.
          action: Read that voter's log, and free space or mend the disk. It then rejoins by itself.

      - alert: MusterSlowDisk
        expr: histogram_quantile(0.99, rate(muster_sync_duration_seconds_bucket[5m])) > 0.01
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Syncs of group {{ $labels.group }} slot {{ $labels.slot }} take over 10 ms at p99.
          action: Check that host's disk, and how many voters share it.

      - alert: MusterStoreNearlyFull
        expr: max by (fleet, group) (muster_store_bytes / muster_store_limit_bytes) > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Group {{ $labels.group }} is over 80% of the size at which it answers OOM.
          action: Look for sessions without an expiry, or raise max_store_mib in fleet.toml.

  - name: muster-service
    rules:
      - alert: MusterSlowWrites
        expr: >-
          histogram_quantile(0.99,
            sum by (fleet, group, le) (rate(muster_request_duration_seconds_bucket{kind="write"}[5m]))) > 0.015
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Writes to group {{ $labels.group }} take over 15 ms at p99.
          action: Check its voters' sync times, their hosts' CPU, and the network between them.

      - alert: MusterTurningClientsAway
        expr: sum by (fleet, group) (rate(muster_client_errors_total{word=~"TRYAGAIN|CLUSTERDOWN|UNKNOWN|OOM"}[1m])) > 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Group {{ $labels.group }} keeps refusing requests.
          action: Run `muster status`. If the group is healthy, it is overloaded or full.

      - alert: MusterLeaderFlapping
        expr: sum by (fleet, group) (increase(muster_elections_total[15m])) > 10
        labels: {severity: ticket}
        annotations:
          summary: Group {{ $labels.group }} has changed leader over ten times in 15 minutes.
          action: Look for packet loss, a stalling disk or a starved host.

      - alert: MusterVoterLagging
        expr: max by (fleet, group, of_slot) (muster_lag_entries) > 5000
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Slot {{ $labels.of_slot }} of group {{ $labels.group }} is far behind its leader.
          action: Check that voter's disk and network.

      - alert: MusterPeersRejected
        expr: rate(muster_peers_rejected_total[5m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Group {{ $labels.group }} slot {{ $labels.slot }} keeps rejecting connections on its peer port.
          action: Its log says from where. Check for an expired certificate, or another fleet on the same addresses.
