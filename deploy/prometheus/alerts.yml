# Alerts for nodes that are scraped under the job "tuvalo", every 15 s.
# docs/guides/runbook.md says what to do about each.
# The alerts of a named market's gateway have the label "market".
groups:
  # A stall alerts after at most 8 s, plus the scrape interval, plus this group's interval, with any period.
  - name: tuvalo-stalls
    interval: 5s
    rules:
      # The highest round that had been due for 8 s when the node was scraped. A restarted node has 10 s to catch up.
      - record: tuvalo:overdue_round
        expr: >-
          1 + floor((timestamp(tuvalo_period_seconds) - 8 - tuvalo_genesis_time_seconds) / tuvalo_period_seconds)
          unless on (instance) tuvalo_node_retired == 1
          unless on (instance) timestamp(process_start_time_seconds) - process_start_time_seconds < 10
      - alert: TuvaloNoTriggers
        expr: tuvalo_triggered_round < tuvalo:overdue_round and tuvalo_triggered_round > 0
        labels: {severity: critical}
        annotations: {summary: "The node has no trigger for a round that was due over 8 s ago."}
      - alert: TuvaloReleasesStalled
        expr: tuvalo_released_round < tuvalo:overdue_round and tuvalo_release_lag_rounds > 0
        labels: {severity: critical}
        annotations: {summary: "Rounds are triggered but not released."}
      - alert: TuvaloOpeningStalled
        expr: tuvalo_gateway_closed_round < tuvalo:overdue_round and tuvalo_gateway_closed_round < tuvalo_released_round
        labels: {severity: critical}
        annotations: {summary: "Rounds are released but not closed, so they cannot open."}
      - alert: TuvaloProofsStalled
        expr: tuvalo_gateway_proof_overdue == 1 and tuvalo:overdue_round
        labels: {severity: critical}
        annotations: {summary: "Rounds are released but get no proof."}
  - name: tuvalo
    rules:
      - alert: TuvaloNodeDown
        expr: up{job="tuvalo"} == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The node does not answer scrapes."}
      - alert: TuvaloAuctionLocksStalled
        expr: tuvalo_auction_overdue_locks > 0 unless on (instance) tuvalo_node_retired == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Auctions are past their change deadline but not locked, so they cannot open."}
      - alert: TuvaloAuctionReleasesStalled
        expr: tuvalo_auction_release_lag_locks > 0 unless on (instance) tuvalo_node_retired == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Auctions are locked and due, but their keys are not released."}
      - alert: TuvaloNodeRestarting
        expr: changes(process_start_time_seconds{job="tuvalo"}[15m]) > 3
        labels: {severity: warning}
        annotations: {summary: "The node has restarted more than 3 times in 15 minutes."}
      - alert: TuvaloNodeNotReady
        expr: >-
          tuvalo_node_ready == 0
          unless on (instance) tuvalo_replica_removed == 1
          unless on (instance) tuvalo_node_retired == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The node reports a problem at /readyz."}
      - alert: TuvaloNodeRetired
        expr: tuvalo_node_retired == 1
        labels: {severity: info}
        annotations: {summary: "The node was removed from the roster and can be stopped."}
      - alert: TuvaloReleasesLate
        expr: >-
          increase(tuvalo_release_latency_seconds_count[5m]) > ignoring (le) increase(tuvalo_release_latency_seconds_bucket{le="2.048"}[5m])
        labels: {severity: warning}
        annotations: {summary: "A release took more than 2 s after its trigger."}
      # At 64 keypers with threshold 43, this fires at 10 spare keypers.
      - alert: TuvaloFewSpareKeypers
        expr: >-
          tuvalo_spare_keypers < tuvalo_live_keypers / 5
          unless on (instance) tuvalo_node_retired == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Fewer than a fifth of the live keypers are spare."}
      - alert: TuvaloNoSpareKeypers
        expr: >-
          tuvalo_spare_keypers <= 0 and tuvalo_released_round > 0
          unless on (instance) tuvalo_node_retired == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Rounds stop if one more keyper fails, or have stopped."}
      - alert: TuvaloScheduleShort
        expr: >-
          tuvalo_schedule_horizon_seconds < 0.9 * tuvalo_epoch_duration_seconds and tuvalo_triggered_round > 0
          unless on (instance) tuvalo_node_retired == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The schedule reaches less than one epoch ahead."}
      - alert: TuvaloDkgFailing
        expr: tuvalo_dkg_consecutive_failures >= 3 or tuvalo_dkg_long_term_failures >= 3
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The last 3 or more DKGs were aborted."}
      # An extension adds a tenth of an epoch. A DKG is due while more than that is left.
      - alert: TuvaloKeyChangeOverdue
        expr: >-
          tuvalo_schedule_horizon_seconds < 1.11 * tuvalo_epoch_duration_seconds and tuvalo_dkg_epoch > 0
          unless on (instance) tuvalo_node_retired == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The schedule grows only by extensions of the newest epoch."}
      - alert: TuvaloErasureStalled
        expr: tuvalo_dkg_boards > 24
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Old epochs are not erased. DKGs stop at 64."}
      - alert: TuvaloSecretShareMissing
        expr: tuvalo_secret_shares_missing > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The keyper lacks its secret share of a scheduled epoch."}
      - alert: TuvaloBackfillStalled
        expr: >-
          tuvalo_missing_rounds > 0 and delta(tuvalo_missing_rounds[15m]) >= 0
          unless on (instance) tuvalo_node_retired == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The node lacks old rounds and fetches none."}
      - alert: TuvaloInvalidShares
        expr: increase(tuvalo_invalid_shares_total[15m]) > 0
        labels: {severity: warning}
        annotations: {summary: "A peer sent a share or release that failed verification."}
      - alert: TuvaloClockOffset
        expr: >-
          abs(tuvalo_clock_offset_seconds) > 0.25
          unless on (instance) tuvalo_node_retired == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The registry node's clock differs from the majority's by more than 250 ms."}
      - alert: TuvaloNoLeader
        expr: >-
          tuvalo_replication_has_leader == 0
          unless on (instance) tuvalo_replica_removed == 1
          unless on (instance) tuvalo_node_retired == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The Raft group has no leader."}
      - alert: TuvaloSlowDisk
        expr: >-
          rate(tuvalo_replication_append_seconds_sum[5m]) / rate(tuvalo_replication_append_seconds_count[5m]) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A write and fsync of the Raft log takes more than 50 ms on average."}
      - alert: TuvaloDiskFilling
        expr: tuvalo_disk_available_bytes / tuvalo_disk_size_bytes < 0.15 or tuvalo_disk_available_inodes / tuvalo_disk_inodes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Less than 15% of the data directory's file system is free."}
      # increase() would miss damage that is found at start-up, before the first scrape.
      - alert: TuvaloRoundLogDamaged
        expr: >-
          tuvalo_round_log_damaged_total > 0 unless tuvalo_round_log_damaged_total == tuvalo_round_log_damaged_total offset 1h
        labels: {severity: warning}
        annotations: {summary: "The node found damaged rounds in the last hour."}
      - alert: TuvaloReplicaRejoined
        expr: >-
          tuvalo_replication_rejoins_total > 0 unless tuvalo_replication_rejoins_total == tuvalo_replication_rejoins_total offset 1h
        labels: {severity: warning}
        annotations: {summary: "The node found its Raft data damaged or stale in the last hour."}
      - alert: TuvaloReplicaDamaged
        expr: >-
          (tuvalo_replication_repairs_total > 0 unless tuvalo_replication_repairs_total == tuvalo_replication_repairs_total offset 1h)
          or (tuvalo_gateway_history_damage_total > 0 unless tuvalo_gateway_history_damage_total == tuvalo_gateway_history_damage_total offset 1h)
        labels: {severity: warning}
        annotations: {summary: "The node found damage in its Raft data or its history in the last hour."}
      - alert: TuvaloHistoryIncomplete
        expr: tuvalo_gateway_history_complete == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The gateway lacks some bids or proofs, which therefore have fewer copies."}
      - alert: TuvaloAcknowledgementsSlow
        expr: histogram_quantile(0.99, rate(tuvalo_gateway_acknowledge_seconds_bucket[5m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The 99th percentile of acknowledgement latency exceeds 500 ms."}
      - alert: TuvaloCertificateExpiring
        expr: tuvalo_tls_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate that the node has loaded expires within 14 days."}
      - alert: TuvaloSettingsDiffer
        expr: tuvalo_settings_differ == 1
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The voters' values of bid_retention or epochs_ahead differ."}
      - alert: TuvaloConsumerLagging
        expr: min by (market, consumer) (tuvalo_gateway_consumer_lag_seconds{consumer!="recovery"}) > 1800
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "No bid expires that this consumer has not read, so the disks will fill. Start it, or run `tuvalo consumer remove {{ $labels.consumer }}`."}
      - alert: TuvaloConsumersUnchecked
        expr: count by (market) (tuvalo_gateway_consumer_lag_seconds{consumer="recovery"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "No bid expires, because a recovery may have lost a consumer. Add the missing ones, then run `tuvalo consumer remove recovery`."}
      - alert: TuvaloRoundsUnanchored
        expr: >-
          increase(tuvalo_gateway_anchors_total[10m]) + 1 < 0.95 * delta(tuvalo_gateway_closed_round[10m])
          and tuvalo_gateway_cutoff_margin_seconds > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "More than 5% of the rounds get no anchor."}
      - alert: TuvaloAnchorsStopped
        expr: >-
          increase(tuvalo_gateway_anchors_total[45s]) == 0 and delta(tuvalo_gateway_closed_round[45s]) >= 3
          and tuvalo_gateway_cutoff_margin_seconds > 0
        labels: {severity: critical}
        annotations: {summary: "Rounds close, but none gets an anchor."}
      # A registry of up to three nodes never has a spare signer, so only the loss of one alerts.
      - alert: TuvaloNoSpareAnchorSigners
        expr: >-
          (tuvalo_gateway_spare_anchor_signers < 0
          or tuvalo_gateway_spare_anchor_signers == 0 and max_over_time(tuvalo_gateway_spare_anchor_signers[1d]) > 0)
          and tuvalo_gateway_cutoff_margin_seconds > 0
          unless on (instance) tuvalo_node_retired == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Anchors stop if one more registry node fails, or have stopped."}
      # One gateway's offer is enough for an anchor.
      - alert: TuvaloCutoffMarginTight
        expr: >-
          min by (job, market) ((tuvalo_gateway_needed_margin_seconds > 0) / (tuvalo_gateway_cutoff_margin_seconds > 0)) > 0.8
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Rounds need more than 80% of the market's cutoff margin."}
      - alert: TuvaloIntakeLimited
        expr: tuvalo_gateway_intake_limited == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The gateway refuses bids because a link or disk of its group is too slow."}
      - alert: TuvaloAnchorConflict
        expr: increase(tuvalo_gateway_conflicting_anchors_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "A gateway has had a false bid set anchored."}
