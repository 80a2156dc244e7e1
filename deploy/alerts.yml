# Prometheus alert rules for a Muster fleet. Scrape /metrics on every voter's
# HTTP port, in a job whose name begins with "muster"; each series names its own
# fleet, group and slot. A "page" means that sessions are unavailable or one
# failure from it; a "ticket" can wait for the morning. docs/operate/runbook.md has the
# procedures.
#
# A failure is rarely one group's, so most alerts are one for the whole fleet.
# `muster status` names the groups.
groups:
  - name: muster-availability
    rules:
      # Witnesses are among these, as group="w0" and so on. Groups that own no hash slot are left out, since they are being added or retired.
      - record: muster:group_voters_serving
        expr: >-
          sum by (fleet, group) (max by (fleet, group, slot) (muster_state{state="serving"}))
          unless quantile by (fleet, group) (0.5, muster_hash_slots_routed) == 0

      # Only a witness can have six slots, and a build that does not say so has five.
      - record: muster:group_voters_missing
        expr: max by (fleet, group) (muster_slots) - muster:group_voters_serving or 5 - muster:group_voters_serving

      # A frozen witness keeps its links, but leaves each group's leader without replies.
      - record: muster:witness_answers
        expr: >-
          0 * max by (fleet, group, witness) (muster_witness_unanswered_seconds > 5 and ignoring (witness) muster_leader == 1)
          or max by (fleet, group, witness) (muster_witness_reachable)

      # A group that cannot be scraped at all is still named by the serving group before it. If none can, only witnesses are left.
      - record: muster:groups_unavailable
        expr: >-
          count by (fleet) (
            muster:group_voters_serving{group!~"w.*"} < 3
            or (max by (fleet, group) (muster:witness_answers) == 0 and muster:group_voters_serving)
            or (count by (fleet) (muster_state) unless count by (fleet) (muster_state{group!~"w.*"}))
            or (
              max by (fleet, group) (label_replace(
                muster_next_owner and ignoring (of_group) muster_leader == 1, "group", "$1", "of_group", "(.*)"))
              unless count by (fleet, group) (muster_state)))

      - record: muster:hash_slots_owned
        expr: >-
          sum by (fleet) (max by (fleet, group) (muster_hash_slots and muster_leader == 1))
          unless count by (fleet) (muster_leader{group!~"w.*"} == 1 unless muster_hash_slots)

      - alert: MusterSessionsUnavailable
        expr: muster:groups_unavailable
        for: 30s
        labels: {severity: page}
        annotations:
          summary: At least {{ $value }} of the groups of {{ $labels.fleet }} are not serving their sessions.
          action: Run `muster status`. It says whether they have no quorum or no witness, are latched, or are closed for a restore.

      - alert: MusterFleetUnreachable
        expr: max by (job) (up{job=~"muster.*"}) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No voter of the job {{ $labels.job }} can be scraped.
          action: Run `muster status`. If the fleet serves, check Prometheus's password, authority and network.

      # The next five keep quiet while MusterSessionsUnavailable has the same news.
      - alert: MusterNoSlack
        expr: count by (fleet) (muster:group_voters_missing == 2) unless muster:groups_unavailable
        for: 2m
        labels: {severity: page}
        annotations:
          summary: In {{ $labels.fleet }}, {{ $value }} of the groups and witnesses lack two voters, and one more loss stops them.
          action: Stop any drain or upgrade, and run `muster status`, which names the lost hosts or zone.

      # It goes by the groups' links, since the witness's own voters may not be scraped.
      - alert: MusterWitnessDown
        expr: count by (fleet) (max by (fleet, witness) (muster:witness_answers) == 0) unless muster:groups_unavailable
        for: 30s
        labels: {severity: page}
        annotations:
          summary: In {{ $labels.fleet }}, no group reaches {{ $value }} of the witnesses. If a partner fails too, its groups stop.
          action: Run `muster status`. Start that witness's voters, and let the groups reach their peer ports.

      - alert: MusterMoveStuck
        expr: >-
          count by (fleet) (muster_move_frozen_seconds > 5 and muster_leader == 1) unless muster:groups_unavailable
        for: 30s
        labels: {severity: page}
        annotations:
          summary: A move in {{ $labels.fleet }} is stuck, and nobody serves its hash slots.
          action: Run `muster status`. The move finishes by itself once its target serves and can be reached.

      # Groups are not scraped at one instant, so the sum is off for as long as hash slots keep moving.
      - alert: MusterHashSlotsUnowned
        expr: >-
          muster:hash_slots_owned != 16384 and changes(muster:hash_slots_owned[2m]) == 0
          unless muster:groups_unavailable
          unless count by (fleet) (muster_move_frozen_seconds + muster_move_held_seconds > 0)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The groups of {{ $labels.fleet }} own {{ $value }} hash slots between them, and not 16384.
          action: Run `muster status`. A fleet.toml is old, or a group has been rolled back across a move.

      - alert: MusterTurningClientsAway
        expr: >-
          count by (fleet) (
            sum by (fleet, group) (rate(muster_client_errors_total{word=~"TRYAGAIN|CLUSTERDOWN|UNKNOWN|OOM"}[1m])) > 1)
          unless muster:groups_unavailable
          unless count by (fleet) (muster_move_frozen_seconds > 5 and muster_leader == 1)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: In {{ $labels.fleet }}, {{ $value }} of the groups keep refusing requests.
          action: Run `muster status`. If they are healthy, they are overloaded or full.

      - alert: MusterRecoveryRequired
        expr: >-
          count by (fleet) (
            max by (fleet, group) (muster_state{state="recovery-required"}) == 1 and muster:group_voters_serving)
        for: 15s
        labels: {severity: ticket}
        annotations:
          summary: In {{ $labels.fleet }}, {{ $value }} of the groups and witnesses have lost their majority or have been rolled back.
          action: Bring back the missing voters, or run the `muster recover` that `muster status` shows, and read its plan.

      - alert: MusterClosedForRestore
        expr: count by (fleet) (max by (fleet, group) (muster_closed_for_restore) == 1)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: In {{ $labels.fleet }}, {{ $value }} of the groups are closed for a restore.
          action: If `muster restore` has stopped, run it again from the same folder.

      - alert: MusterVoterMissing
        expr: count by (fleet) (muster:group_voters_missing == 1 unless max by (fleet, group) (muster:witness_answers) == 0)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: In {{ $labels.fleet }}, {{ $value }} of the groups and witnesses lack a voter.
          action: Run `muster status` to see which are missing, and why.

      - alert: MusterNotScraped
        expr: absent(up{job=~"muster.*"}) and absent(muster_state)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Prometheus knows of no voter, so no other alert can fire.
          action: Check that a voter in its http_sd_configs answers.

  - name: muster-upkeep
    rules:
      # A voter forgets a backup when it restarts, so Prometheus keeps the time.
      - record: muster:backup_timestamp_seconds
        expr: max by (fleet) (muster_backup_timestamp_seconds)

      - alert: MusterBackupOld
        expr: >-
          time() - max_over_time(muster:backup_timestamp_seconds[7d]) > 36 * 3600
          and muster:backup_timestamp_seconds and last_over_time(muster:backup_timestamp_seconds[7d] offset 36h)
        labels: {severity: ticket}
        annotations:
          summary: No backup of {{ $labels.fleet }} has been completed for 36 hours.
          action: Run `muster backup`, and see why the regular one fails. If you take none, delete this rule.

      - alert: MusterCertificateExpiring
        expr: min by (fleet) (muster_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: A certificate of {{ $labels.fleet }} expires in {{ $value | humanizeDuration }}.
          action: Run `muster rotate certificates`, or rotate the authority if `muster status` says that it is that which expires.

      - alert: MusterEventsDropped
        expr: max by (fleet) (muster_events_missed > 0 or increase(muster_events_dropped_total[1h]) > 0)
        labels: {severity: ticket}
        annotations:
          summary: A consumer of {{ $labels.fleet }} has fallen so far behind that its events were dropped.
          action: Run `muster consumers`. Restart that consumer, unsubscribe it if it is gone, or raise event_buffer_mib.

      - alert: MusterParcelHeld
        expr: count by (fleet) (muster_move_held_seconds > 300)
        labels: {severity: ticket}
        annotations:
          summary: A move in {{ $labels.fleet }} has arrived and is served, but cannot finish until its witnesses record it.
          action: Run `muster status`, and bring back the witnesses that it names.

      - alert: MusterVotersDisagree
        expr: >-
          count by (fleet) (count by (fleet, digest) (muster_layout_info)) > 1
          or count by (fleet) (count by (fleet, digest) (muster_bundle_info)) > 1
          or (max by (fleet) (muster_routes_digest) != min by (fleet) (muster_routes_digest)
            unless changes(muster:hash_slots_owned[5m]) > 0)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The voters of {{ $labels.fleet }} differ in their files, or on who owns the hash slots.
          action: Run `muster status`, which names the hosts that are behind, and says what to do.

      # As in `muster status`, nothing is asked of a fleet with fewer than three machines, or zones.
      - alert: MusterGroupCrowded
        expr: >-
          count by (fleet) (
            (sum by (fleet, group, machine) (muster_state{state="serving"}) > 2
              and on (fleet) count by (fleet) (count by (fleet, machine) (muster_leader)) > 2)
            or (sum by (fleet, group, zone) (muster_state{state="serving", zone!=""}) > 2
              and on (fleet) count by (fleet) (count by (fleet, zone) (muster_leader{zone!=""})) > 2))
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: A group of {{ $labels.fleet }} has three voters on one machine or in one zone.
          action: Run `muster status`, and move one of them.

  - name: muster-storage
    rules:
      - alert: MusterFork
        expr: increase(muster_forks_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: Two eras of group {{ $labels.group }} both committed writes.
          action: Keep every data directory, and read the plan of the `muster recover` that `muster status` shows.

      - alert: MusterCopyRefused
        expr: muster_state{state="refused"} == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A process for group {{ $labels.group }} slot {{ $labels.slot }} is refused, as a copy or on outdated storage.
          action: Stop it, or give it the slot with the `muster replace` that its status shows.

      - alert: MusterSecondProcessWaits
        expr: muster_refused_copies > 0 unless on (fleet, group) muster_state{state="refused"} == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A second process wants a slot of group {{ $labels.group }}, and may take it if its voter dies.
          action: Find it with `muster status`. Stop it, or give it the slot with `muster replace`.

      - alert: MusterDiskFailed
        expr: increase(muster_disk_failures_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: The storage of group {{ $labels.group }} slot {{ $labels.slot }} failed, filled up or was swapped.
          action: Read that voter's log, and free space or mend the disk. It then rejoins by itself.

      - alert: MusterDiskNearlyFull
        expr: min by (fleet, machine) (muster_disk_free_bytes / muster_disk_size_bytes) < 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A voter's disk on {{ $labels.machine }} has only {{ $value | humanizePercentage }} free.
          action: Free some space. A voter needs room for one more copy of its group's sessions.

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

      - alert: MusterLeaderFlapping
        expr: sum by (fleet, group) (increase(muster_elections_total[15m])) > 10
        labels: {severity: ticket}
        annotations:
          summary: Group {{ $labels.group }} has changed leader over ten times in 15 minutes.
          action: Look for packet loss, a stalling disk or a starved host.

      - alert: MusterVoterLagging
        expr: count by (fleet) (muster_lag_entries > 5000)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: In {{ $labels.fleet }}, {{ $value }} of the voters are far behind their leaders.
          action: Query muster_lag_entries to see which, and check their disks and network.

      - alert: MusterPeersRejected
        expr: rate(muster_peers_rejected_total[5m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Group {{ $labels.group }} slot {{ $labels.slot }} keeps rejecting connections on its peer port.
          action: Its log says from where. Check for an expired certificate, or another fleet on the same addresses.
