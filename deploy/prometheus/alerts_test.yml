# Each test has a healthy and a failing instance, and a retired one if the rule must ignore that.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{instance="healthy", job="tuvalo"}', values: '1x90'}
      - {series: 'up{instance="failing", job="tuvalo"}', values: '0x90'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloNodeDown
        exp_alerts:
          - exp_labels: {instance: failing, job: tuvalo, severity: critical}
            exp_annotations: {summary: "The node does not answer scrapes."}
  - interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{instance="healthy", job="tuvalo"}', values: '1x54 2x35'}
      - {series: 'process_start_time_seconds{instance="failing", job="tuvalo"}', values: '1+1x90'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloNodeRestarting
        exp_alerts:
          - exp_labels: {instance: failing, job: tuvalo, severity: warning}
            exp_annotations: {summary: "The node has restarted more than 3 times in 15 minutes."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_node_ready{instance="healthy"}', values: '1x57 0x2 1x30'}
      - {series: 'tuvalo_node_ready{instance="failing"}', values: '0x90'}
      - {series: 'tuvalo_node_ready{instance="removed"}', values: '0x90'}
      - {series: 'tuvalo_replica_removed{instance="removed"}', values: '1x90'}
      - {series: 'tuvalo_node_ready{instance="retired"}', values: '0x90'}
      - {series: 'tuvalo_node_retired{instance="retired"}', values: '1x90'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloNodeNotReady
        exp_alerts:
          - exp_labels: {instance: failing, severity: warning}
            exp_annotations: {summary: "The node reports a problem at /readyz."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_node_retired{instance="healthy"}', values: '0x90'}
      - {series: 'tuvalo_node_retired{instance="failing"}', values: '1x90'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloNodeRetired
        exp_alerts:
          - exp_labels: {instance: failing, severity: info}
            exp_annotations: {summary: "The node was removed from the roster and can be stopped."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_release_latency_seconds_count{instance="healthy"}', values: '0+60x90'}
      - {series: 'tuvalo_release_latency_seconds_count{instance="failing"}', values: '0+60x90'}
      - {series: 'tuvalo_release_latency_seconds_bucket{instance="healthy", le="2.048"}', values: '0+60x90'}
      - {series: 'tuvalo_release_latency_seconds_bucket{instance="failing", le="2.048"}', values: '0+59x90'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloReleasesLate
        exp_alerts:
          - exp_labels: {instance: failing, severity: warning}
            exp_annotations: {summary: "A release took more than 2 s after its trigger."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_spare_keypers{instance="healthy"}', values: '11x90'}
      - {series: 'tuvalo_spare_keypers{instance="failing"}', values: '10x90'}
      - {series: 'tuvalo_spare_keypers{instance="retired"}', values: '0x90'}
      - {series: 'tuvalo_live_keypers{instance="healthy"}', values: '54x90'}
      - {series: 'tuvalo_live_keypers{instance="failing"}', values: '53x90'}
      - {series: 'tuvalo_live_keypers{instance="retired"}', values: '43x90'}
      - {series: 'tuvalo_node_retired{instance="retired"}', values: '1x90'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloFewSpareKeypers
        exp_alerts:
          - exp_labels: {instance: failing, severity: warning}
            exp_annotations: {summary: "Fewer than a fifth of the live keypers are spare."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_spare_keypers{instance="healthy"}', values: '1x90'}
      - {series: 'tuvalo_spare_keypers{instance="failing"}', values: '0x90'}
      - {series: 'tuvalo_spare_keypers{instance="retired"}', values: '-43x90'}
      - {series: 'tuvalo_released_round{instance="healthy"}', values: '1x90'}
      - {series: 'tuvalo_released_round{instance="failing"}', values: '1x90'}
      - {series: 'tuvalo_released_round{instance="retired"}', values: '1x90'}
      - {series: 'tuvalo_node_retired{instance="retired"}', values: '1x90'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloNoSpareKeypers
        exp_alerts:
          - exp_labels: {instance: failing, severity: critical}
            exp_annotations: {summary: "Rounds stop if one more keyper fails, or have stopped."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_schedule_horizon_seconds{instance="healthy"}', values: '3600x90'}
      - {series: 'tuvalo_schedule_horizon_seconds{instance="failing"}', values: '3000x90'}
      - {series: 'tuvalo_schedule_horizon_seconds{instance="retired"}', values: '0x90'}
      - {series: 'tuvalo_epoch_duration_seconds{instance="healthy"}', values: '3600x90'}
      - {series: 'tuvalo_epoch_duration_seconds{instance="failing"}', values: '3600x90'}
      - {series: 'tuvalo_epoch_duration_seconds{instance="retired"}', values: '3600x90'}
      - {series: 'tuvalo_triggered_round{instance="healthy"}', values: '1x90'}
      - {series: 'tuvalo_triggered_round{instance="failing"}', values: '1x90'}
      - {series: 'tuvalo_triggered_round{instance="retired"}', values: '1x90'}
      - {series: 'tuvalo_node_retired{instance="retired"}', values: '1x90'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloScheduleShort
        exp_alerts:
          - exp_labels: {instance: failing, severity: critical}
            exp_annotations: {summary: "The schedule reaches less than one epoch ahead."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_dkg_consecutive_failures{instance="healthy"}', values: '2x90'}
      - {series: 'tuvalo_dkg_consecutive_failures{instance="failing"}', values: '3x90'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloDkgFailing
        exp_alerts:
          - exp_labels: {instance: failing, severity: warning}
            exp_annotations: {summary: "The last 3 or more DKGs were aborted."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_schedule_horizon_seconds{instance="healthy"}', values: '4320x90'}
      - {series: 'tuvalo_schedule_horizon_seconds{instance="failing"}', values: '3900x90'}
      - {series: 'tuvalo_schedule_horizon_seconds{instance="retired"}', values: '3900x90'}
      - {series: 'tuvalo_epoch_duration_seconds{instance="healthy"}', values: '3600x90'}
      - {series: 'tuvalo_epoch_duration_seconds{instance="failing"}', values: '3600x90'}
      - {series: 'tuvalo_epoch_duration_seconds{instance="retired"}', values: '3600x90'}
      - {series: 'tuvalo_dkg_epoch{instance="healthy"}', values: '1x90'}
      - {series: 'tuvalo_dkg_epoch{instance="failing"}', values: '1x90'}
      - {series: 'tuvalo_dkg_epoch{instance="retired"}', values: '1x90'}
      - {series: 'tuvalo_node_retired{instance="retired"}', values: '1x90'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloKeyChangeOverdue
        exp_alerts:
          - exp_labels: {instance: failing, severity: warning}
            exp_annotations: {summary: "The schedule grows only by extensions of the newest epoch."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_dkg_boards{instance="healthy"}', values: '18x90'}
      - {series: 'tuvalo_dkg_boards{instance="failing"}', values: '25x90'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloErasureStalled
        exp_alerts:
          - exp_labels: {instance: failing, severity: warning}
            exp_annotations: {summary: "Old epochs are not erased. DKGs stop at 64."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_secret_shares_missing{instance="healthy"}', values: '0x58 1 0x30'}
      - {series: 'tuvalo_secret_shares_missing{instance="failing"}', values: '1x90'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloSecretShareMissing
        exp_alerts:
          - exp_labels: {instance: failing, severity: warning}
            exp_annotations: {summary: "The keyper lacks its secret share of a scheduled epoch."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_missing_rounds{instance="healthy"}', values: '9000-10x90'}
      - {series: 'tuvalo_missing_rounds{instance="failing"}', values: '9000x90'}
      - {series: 'tuvalo_missing_rounds{instance="retired"}', values: '9000x90'}
      - {series: 'tuvalo_node_retired{instance="retired"}', values: '1x90'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloBackfillStalled
        exp_alerts:
          - exp_labels: {instance: failing, severity: warning}
            exp_annotations: {summary: "The node lacks old rounds and fetches none."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_invalid_shares_total{instance="healthy"}', values: '0x5 4x84'}
      - {series: 'tuvalo_invalid_shares_total{instance="failing"}', values: '0x55 1x34'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloInvalidShares
        exp_alerts:
          - exp_labels: {instance: failing, severity: warning}
            exp_annotations: {summary: "A peer sent a share or release that failed verification."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_clock_offset_seconds{instance="healthy"}', values: '0.1x90'}
      - {series: 'tuvalo_clock_offset_seconds{instance="failing"}', values: '-0.3x90'}
      - {series: 'tuvalo_clock_offset_seconds{instance="retired"}', values: '1x90'}
      - {series: 'tuvalo_node_retired{instance="retired"}', values: '1x90'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloClockOffset
        exp_alerts:
          - exp_labels: {instance: failing, severity: warning}
            exp_annotations: {summary: "The registry node's clock differs from the majority's by more than 250 ms."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_replication_has_leader{instance="healthy"}', values: '1x90'}
      - {series: 'tuvalo_replication_has_leader{instance="failing"}', values: '0x90'}
      - {series: 'tuvalo_replication_has_leader{instance="removed"}', values: '0x90'}
      - {series: 'tuvalo_replica_removed{instance="removed"}', values: '1x90'}
      - {series: 'tuvalo_replication_has_leader{instance="retired"}', values: '0x90'}
      - {series: 'tuvalo_node_retired{instance="retired"}', values: '1x90'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloNoLeader
        exp_alerts:
          - exp_labels: {instance: failing, severity: critical}
            exp_annotations: {summary: "The Raft group has no leader."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_replication_append_seconds_sum{instance="healthy"}', values: '0+1x90'}
      - {series: 'tuvalo_replication_append_seconds_sum{instance="failing"}', values: '0+6x90'}
      - {series: 'tuvalo_replication_append_seconds_count{instance="healthy"}', values: '0+100x90'}
      - {series: 'tuvalo_replication_append_seconds_count{instance="failing"}', values: '0+100x90'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloSlowDisk
        exp_alerts:
          - exp_labels: {instance: failing, severity: warning}
            exp_annotations: {summary: "A write and fsync of the Raft log takes more than 50 ms on average."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_disk_available_bytes{instance="healthy"}', values: '20x90'}
      - {series: 'tuvalo_disk_available_bytes{instance="failing"}', values: '10x90'}
      - {series: 'tuvalo_disk_size_bytes{instance="healthy"}', values: '100x90'}
      - {series: 'tuvalo_disk_size_bytes{instance="failing"}', values: '100x90'}
      - {series: 'tuvalo_disk_available_inodes{instance="inodes"}', values: '10x90'}
      - {series: 'tuvalo_disk_inodes{instance="inodes"}', values: '100x90'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloDiskFilling
        exp_alerts:
          - exp_labels: {instance: inodes, severity: warning}
            exp_annotations: {summary: "Less than 15% of the data directory's file system is free."}
          - exp_labels: {instance: failing, severity: warning}
            exp_annotations: {summary: "Less than 15% of the data directory's file system is free."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_round_log_damaged_total{instance="healthy"}', values: '0x90'}
      - {series: 'tuvalo_round_log_damaged_total{instance="failing"}', values: '_x50 2x39'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloRoundLogDamaged
        exp_alerts:
          - exp_labels: {instance: failing, severity: warning}
            exp_annotations: {summary: "The node found damaged rounds in the last hour."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_replication_rejoins_total{instance="healthy"}', values: '1x90'}
      - {series: 'tuvalo_replication_rejoins_total{instance="failing"}', values: '_x50 1x39'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloReplicaRejoined
        exp_alerts:
          - exp_labels: {instance: failing, severity: warning}
            exp_annotations: {summary: "The node found its Raft data damaged or stale in the last hour."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_replication_repairs_total{instance="healthy"}', values: '1x90'}
      - {series: 'tuvalo_gateway_history_damage_total{instance="healthy"}', values: '0x90'}
      - {series: 'tuvalo_replication_repairs_total{instance="state"}', values: '_x50 1x39'}
      - {series: 'tuvalo_gateway_history_damage_total{instance="history"}', values: '0x50 1x39'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloReplicaDamaged
        exp_alerts:
          - exp_labels: {instance: state, severity: warning}
            exp_annotations: {summary: "The node found damage in its Raft data or its history in the last hour."}
          - exp_labels: {instance: history, severity: warning}
            exp_annotations: {summary: "The node found damage in its Raft data or its history in the last hour."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_gateway_acknowledge_seconds_bucket{instance="healthy", le="0.256"}', values: '0+100x90'}
      - {series: 'tuvalo_gateway_acknowledge_seconds_bucket{instance="failing", le="0.256"}', values: '0+90x90'}
      - {series: 'tuvalo_gateway_acknowledge_seconds_bucket{instance="healthy", le="1.024"}', values: '0+100x90'}
      - {series: 'tuvalo_gateway_acknowledge_seconds_bucket{instance="failing", le="1.024"}', values: '0+100x90'}
      - {series: 'tuvalo_gateway_acknowledge_seconds_bucket{instance="healthy", le="+Inf"}', values: '0+100x90'}
      - {series: 'tuvalo_gateway_acknowledge_seconds_bucket{instance="failing", le="+Inf"}', values: '0+100x90'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloAcknowledgementsSlow
        exp_alerts:
          - exp_labels: {instance: failing, severity: warning}
            exp_annotations: {summary: "The 99th percentile of acknowledgement latency exceeds 500 ms."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_tls_certificate_expiry_timestamp_seconds{instance="healthy"}', values: '2592000x90'}
      - {series: 'tuvalo_tls_certificate_expiry_timestamp_seconds{instance="failing"}', values: '864000x90'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloCertificateExpiring
        exp_alerts:
          - exp_labels: {instance: failing, severity: warning}
            exp_annotations: {summary: "The certificate that the node has loaded expires within 14 days."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_settings_differ{instance="healthy"}', values: '0x90'}
      - {series: 'tuvalo_settings_differ{instance="failing"}', values: '1x90'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloSettingsDiffer
        exp_alerts:
          - exp_labels: {instance: failing, severity: warning}
            exp_annotations: {summary: "The voters' values of bid_retention or epochs_ahead differ."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_gateway_history_complete{instance="healthy"}', values: '1x55 0x8 1x25'}
      - {series: 'tuvalo_gateway_history_complete{instance="failing"}', values: '1x40 0x49'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloHistoryIncomplete
        exp_alerts:
          - exp_labels: {instance: failing, severity: warning}
            exp_annotations: {summary: "The gateway lacks some bids or proofs, which therefore have fewer copies."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_gateway_closed_round{instance="healthy"}', values: '0+60x90'}
      - {series: 'tuvalo_gateway_closed_round{instance="failing"}', values: '0+60x90'}
      - {series: 'tuvalo_gateway_anchors_total{instance="healthy"}', values: '0+59x90'}
      - {series: 'tuvalo_gateway_anchors_total{instance="failing"}', values: '0+50x90'}
      - {series: 'tuvalo_gateway_cutoff_margin_seconds{instance="healthy"}', values: '0.2x90'}
      - {series: 'tuvalo_gateway_cutoff_margin_seconds{instance="failing"}', values: '0.2x90'}
      - {series: 'tuvalo_gateway_conflicting_anchors_total{instance="failing"}', values: '0x40 1x49'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloRoundsUnanchored
        exp_alerts:
          - exp_labels: {instance: failing, severity: warning}
            exp_annotations: {summary: "More than 5% of the rounds get no anchor."}
      - eval_time: 61m
        alertname: TuvaloAnchorConflict
        exp_alerts:
          - exp_labels: {instance: failing, severity: critical}
            exp_annotations: {summary: "A gateway has had a false bid set anchored."}
  - interval: 15s
    input_series:
      - {series: 'tuvalo_gateway_closed_round{instance="healthy"}', values: '0+15x20'}
      - {series: 'tuvalo_gateway_closed_round{instance="failing"}', values: '0+15x20'}
      - {series: 'tuvalo_gateway_closed_round{instance="off"}', values: '0+15x20'}
      - {series: 'tuvalo_gateway_anchors_total{instance="healthy"}', values: '0+14x20'}
      - {series: 'tuvalo_gateway_anchors_total{instance="failing"}', values: '0+15x4 60x15'}
      - {series: 'tuvalo_gateway_anchors_total{instance="off"}', values: '0x20'}
      - {series: 'tuvalo_gateway_cutoff_margin_seconds{instance="healthy"}', values: '0.2x20'}
      - {series: 'tuvalo_gateway_cutoff_margin_seconds{instance="failing"}', values: '0.2x20'}
      - {series: 'tuvalo_gateway_cutoff_margin_seconds{instance="off"}', values: '0x20'}
    alert_rule_test:
      - eval_time: 2m
        alertname: TuvaloAnchorsStopped
        exp_alerts:
          - exp_labels: {instance: failing, severity: critical}
            exp_annotations: {summary: "Rounds close, but none gets an anchor."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_gateway_spare_anchor_signers{instance="healthy"}', values: '1x7 0x2'}
      - {series: 'tuvalo_gateway_spare_anchor_signers{instance="small"}', values: '0x10'}
      - {series: 'tuvalo_gateway_spare_anchor_signers{instance="failing"}', values: '1 0x9'}
      - {series: 'tuvalo_gateway_spare_anchor_signers{instance="short"}', values: '-1x10'}
      - {series: 'tuvalo_gateway_cutoff_margin_seconds{instance="healthy"}', values: '0.2x10'}
      - {series: 'tuvalo_gateway_cutoff_margin_seconds{instance="small"}', values: '0.2x10'}
      - {series: 'tuvalo_gateway_cutoff_margin_seconds{instance="failing"}', values: '0.2x10'}
      - {series: 'tuvalo_gateway_cutoff_margin_seconds{instance="short"}', values: '0.2x10'}
    alert_rule_test:
      - eval_time: 10m
        alertname: TuvaloNoSpareAnchorSigners
        exp_alerts:
          - exp_labels: {instance: failing, severity: warning}
            exp_annotations: {summary: "Anchors stop if one more registry node fails, or have stopped."}
          - exp_labels: {instance: short, severity: warning}
            exp_annotations: {summary: "Anchors stop if one more registry node fails, or have stopped."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_gateway_needed_margin_seconds{instance="leader"}', values: '0.12x20'}
      - {series: 'tuvalo_gateway_needed_margin_seconds{instance="follower"}', values: '0.19x20'}
      - {series: 'tuvalo_gateway_needed_margin_seconds{instance="failing", market="close"}', values: '0.9x20'}
      - {series: 'tuvalo_gateway_cutoff_margin_seconds{instance="leader"}', values: '0.2x20'}
      - {series: 'tuvalo_gateway_cutoff_margin_seconds{instance="follower"}', values: '0.2x20'}
      - {series: 'tuvalo_gateway_cutoff_margin_seconds{instance="failing", market="close"}', values: '1x20'}
      - {series: 'tuvalo_gateway_intake_limited{instance="leader"}', values: '0x14 1 0x4'}
      - {series: 'tuvalo_gateway_intake_limited{instance="failing", market="close"}', values: '1x20'}
    alert_rule_test:
      - eval_time: 15m
        alertname: TuvaloCutoffMarginTight
        exp_alerts:
          - exp_labels: {market: close, severity: warning}
            exp_annotations: {summary: "Rounds need more than 80% of the market's cutoff margin."}
      - eval_time: 15m
        alertname: TuvaloIntakeLimited
        exp_alerts:
          - exp_labels: {instance: failing, market: close, severity: warning}
            exp_annotations: {summary: "The gateway refuses bids because a link or disk of its group is too slow."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_gateway_consumer_lag_seconds{instance="leader", consumer="abandoned"}', values: '0+60x40'}
      - {series: 'tuvalo_gateway_consumer_lag_seconds{instance="leader", consumer="archive"}', values: '300x40'}
      - {series: 'tuvalo_gateway_consumer_lag_seconds{instance="leader", consumer="recovery"}', values: '0+60x40'}
    alert_rule_test:
      - eval_time: 6m
        alertname: TuvaloConsumersUnchecked
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "No bid expires, because a recovery may have lost a consumer. Add the missing ones, then run `tuvalo consumer remove recovery`."}
      - {eval_time: 35m, alertname: TuvaloConsumerLagging, exp_alerts: []}
      - eval_time: 36m
        alertname: TuvaloConsumerLagging
        exp_alerts:
          - exp_labels: {consumer: abandoned, severity: warning}
            exp_annotations: {summary: "No bid expires that this consumer has not read, so the disks will fill. Start it, or run `tuvalo consumer remove abandoned`."}
  - interval: 1m
    input_series:
      - {series: 'tuvalo_auction_release_lag_locks{instance="healthy"}', values: '0x60 100 0x29'}
      - {series: 'tuvalo_auction_release_lag_locks{instance="failing"}', values: '1x90'}
      - {series: 'tuvalo_auction_release_lag_locks{instance="retired"}', values: '1x90'}
      - {series: 'tuvalo_auction_overdue_locks{instance="healthy"}', values: '0x60 100 0x29'}
      - {series: 'tuvalo_auction_overdue_locks{instance="failing"}', values: '1x90'}
      - {series: 'tuvalo_auction_overdue_locks{instance="retired"}', values: '1x90'}
      - {series: 'tuvalo_node_retired{instance="retired"}', values: '1x90'}
    alert_rule_test:
      - eval_time: 61m
        alertname: TuvaloAuctionLocksStalled
        exp_alerts:
          - exp_labels: {instance: failing, severity: critical}
            exp_annotations: {summary: "Auctions are past their change deadline but not locked, so they cannot open."}
      - eval_time: 61m
        alertname: TuvaloAuctionReleasesStalled
        exp_alerts:
          - exp_labels: {instance: failing, severity: critical}
            exp_annotations: {summary: "Auctions are locked and due, but their keys are not released."}
