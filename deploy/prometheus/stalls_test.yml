# Round N is due at second N. Each stall begins with round 61, just after a scrape, and must alert within 30 s.
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - interval: 15s
    input_series:
      - {series: 'tuvalo_genesis_time_seconds{instance="healthy"}', values: '1x8'}
      - {series: 'tuvalo_period_seconds{instance="healthy"}', values: '1x8'}
      - {series: 'tuvalo_triggered_round{instance="healthy"}', values: '0+15x8'}
      - {series: 'tuvalo_released_round{instance="healthy"}', values: '0 14+15x7'}
      - {series: 'tuvalo_release_lag_rounds{instance="healthy"}', values: '1x8'}
      - {series: 'tuvalo_gateway_closed_round{instance="healthy"}', values: '0 13+15x7'}
      - {series: 'tuvalo_genesis_time_seconds{instance="untriggered"}', values: '1x8'}
      - {series: 'tuvalo_period_seconds{instance="untriggered"}', values: '1x8'}
      - {series: 'tuvalo_triggered_round{instance="untriggered"}', values: '0+15x4 60x3'}
      - {series: 'tuvalo_released_round{instance="untriggered"}', values: '0+15x4 60x3'}
      - {series: 'tuvalo_release_lag_rounds{instance="untriggered"}', values: '0x8'}
      - {series: 'tuvalo_gateway_closed_round{instance="untriggered"}', values: '0+15x4 60x3'}
      - {series: 'tuvalo_genesis_time_seconds{instance="unreleased"}', values: '1x8'}
      - {series: 'tuvalo_period_seconds{instance="unreleased"}', values: '1x8'}
      - {series: 'tuvalo_triggered_round{instance="unreleased"}', values: '0+15x8'}
      - {series: 'tuvalo_released_round{instance="unreleased"}', values: '0+15x4 60x3'}
      - {series: 'tuvalo_release_lag_rounds{instance="unreleased"}', values: '0x4 15+15x3'}
      - {series: 'tuvalo_genesis_time_seconds{instance="unclosed", market="close"}', values: '1x8'}
      - {series: 'tuvalo_period_seconds{instance="unclosed", market="close"}', values: '1x8'}
      - {series: 'tuvalo_released_round{instance="unclosed", market="close"}', values: '0+15x8'}
      - {series: 'tuvalo_gateway_closed_round{instance="unclosed", market="close"}', values: '0+15x4 60x3'}
      - {series: 'tuvalo_genesis_time_seconds{instance="retired"}', values: '1x8'}
      - {series: 'tuvalo_period_seconds{instance="retired"}', values: '1x8'}
      - {series: 'tuvalo_triggered_round{instance="retired"}', values: '0+15x4 60x3'}
      - {series: 'tuvalo_released_round{instance="retired"}', values: '0+15x4 60x3'}
      - {series: 'tuvalo_release_lag_rounds{instance="retired"}', values: '1x8'}
      - {series: 'tuvalo_node_retired{instance="retired"}', values: '1x8'}
      - {series: 'tuvalo_genesis_time_seconds{instance="restarted"}', values: '1x8'}
      - {series: 'tuvalo_period_seconds{instance="restarted"}', values: '1x8'}
      - {series: 'tuvalo_triggered_round{instance="restarted"}', values: '0+15x4 60 90+15x2'}
      - {series: 'process_start_time_seconds{instance="restarted"}', values: '0x4 74x3'}
    alert_rule_test:
      - {eval_time: 70s, alertname: TuvaloReleasesStalled, exp_alerts: []}
      - eval_time: 80s
        alertname: TuvaloNoTriggers
        exp_alerts:
          - exp_labels: {instance: untriggered, severity: critical}
            exp_annotations: {summary: "The node has no trigger for a round that was due over 8 s ago."}
      - eval_time: 80s
        alertname: TuvaloReleasesStalled
        exp_alerts:
          - exp_labels: {instance: unreleased, severity: critical}
            exp_annotations: {summary: "Rounds are triggered but not released."}
      - eval_time: 80s
        alertname: TuvaloOpeningStalled
        exp_alerts:
          - exp_labels: {instance: unclosed, market: close, severity: critical}
            exp_annotations: {summary: "Rounds are released but not closed, so they cannot open."}
  # The worst case: round 53 is not yet overdue at the scrape at 60 s.
  - interval: 15s
    input_series:
      - {series: 'tuvalo_genesis_time_seconds{instance="unreleased"}', values: '1x8'}
      - {series: 'tuvalo_period_seconds{instance="unreleased"}', values: '1x8'}
      - {series: 'tuvalo_released_round{instance="unreleased"}', values: '0+15x3 52x4'}
      - {series: 'tuvalo_release_lag_rounds{instance="unreleased"}', values: '0x3 8+15x4'}
    alert_rule_test:
      - {eval_time: 70s, alertname: TuvaloReleasesStalled, exp_alerts: []}
      - eval_time: 80s
        alertname: TuvaloReleasesStalled
        exp_alerts:
          - exp_labels: {instance: unreleased, severity: critical}
            exp_annotations: {summary: "Rounds are triggered but not released."}
  # With a period of a minute, round 2 is due at 60 s.
  - interval: 15s
    input_series:
      - {series: 'tuvalo_genesis_time_seconds{instance="healthy"}', values: '0x8'}
      - {series: 'tuvalo_period_seconds{instance="healthy"}', values: '60x8'}
      - {series: 'tuvalo_released_round{instance="healthy"}', values: '1x4 2x3'}
      - {series: 'tuvalo_release_lag_rounds{instance="healthy"}', values: '0x3 1 0x3'}
      - {series: 'tuvalo_genesis_time_seconds{instance="unreleased"}', values: '0x8'}
      - {series: 'tuvalo_period_seconds{instance="unreleased"}', values: '60x8'}
      - {series: 'tuvalo_released_round{instance="unreleased"}', values: '1x8'}
      - {series: 'tuvalo_release_lag_rounds{instance="unreleased"}', values: '0x3 1x4'}
    alert_rule_test:
      - {eval_time: 70s, alertname: TuvaloReleasesStalled, exp_alerts: []}
      - eval_time: 80s
        alertname: TuvaloReleasesStalled
        exp_alerts:
          - exp_labels: {instance: unreleased, severity: critical}
            exp_annotations: {summary: "Rounds are triggered but not released."}
  - interval: 15s
    input_series:
      - {series: 'tuvalo_genesis_time_seconds{instance="unproved"}', values: '1x8'}
      - {series: 'tuvalo_period_seconds{instance="unproved"}', values: '1x8'}
      - {series: 'tuvalo_gateway_proof_overdue{instance="unproved"}', values: '0x4 1x3'}
    alert_rule_test:
      - {eval_time: 70s, alertname: TuvaloProofsStalled, exp_alerts: []}
      - eval_time: 80s
        alertname: TuvaloProofsStalled
        exp_alerts:
          - exp_labels: {instance: unproved, severity: critical}
            exp_annotations: {summary: "Rounds are released but get no proof."}
