# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  # A gateway dies, and a /24 that was a third full loses an address a minute.
  - interval: 1m
    input_series:
      - {series: meshgate_api_gateways_unconfirmed_seconds, values: 0+60x10}
      - {series: meshgate_api_public_addresses, values: 80+1x10}
      - {series: meshgate_api_public_pool_size, values: 253x10}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 3m
        exp_samples:
          - {labels: 'ALERTS{alertname="MeshgateAddressesNotFreed", alertstate="firing", severity="warning"}', value: 1}
          - {labels: 'ALERTS{alertname="MeshgatePublicPoolDraining", alertstate="firing", severity="critical"}', value: 1}
  # Two members are back after a power cut. After five minutes, a gateway shows that they lack writes.
  - interval: 1m
    input_series:
      - {series: 'meshgate_store_leader{instance="a"}', values: 0x10}
      - {series: 'meshgate_store_unverified{instance="a"}', values: 1x10}
      - {series: 'meshgate_store_unverified{instance="b"}', values: 1x10}
      - {series: 'meshgate_store_absentees{instance="a"}', values: 1x10}
      - {series: 'meshgate_store_lacks_writes{instance="a"}', values: 0x4 1x5}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 3m
        exp_samples:
          - {labels: 'ALERTS{alertname="MeshgateStoreWaitsForMember", alertstate="firing", severity="critical"}', value: 1}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 6m
        exp_samples:
          - {labels: 'ALERTS{alertname="MeshgateStoreLacksWrites", alertstate="firing", severity="critical"}', value: 1}
  # A host has no relay while the keys are due.
  - interval: 1m
    input_series:
      - {series: 'meshgate_api_rotation_awaits{agent="host-7"}', values: 1x20}
      - {series: meshgate_api_rotation_awaits, values: 0x20}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 16m
        exp_samples:
          - {labels: 'ALERTS{agent="host-7", alertname="MeshgateRotationWaits", alertstate="firing", severity="warning"}', value: 1}
  # libvirtd is restarted without the hook, and two guests are rebooted there.
  - interval: 1m
    input_series:
      - {series: meshgate_agent_hook_missing, values: 0 1x5}
      - {series: meshgate_agent_ports_without_run, values: 0 0 2x4}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 4m
        exp_samples:
          - {labels: 'ALERTS{alertname="MeshgateHookMissing", alertstate="firing", severity="critical"}', value: 1}
          - {labels: 'ALERTS{alertname="MeshgateGuestUnreported", alertstate="firing", severity="critical"}', value: 1}
  # Prometheus has restarted, and no API server lists the store's members until the fourth minute.
  - interval: 1m
    input_series:
      - {series: 'up{job="meshgate-api"}', values: 1x6}
      - {series: 'up{job="meshgate-store"}', values: _ _ _ _ 1x2}
      - {series: meshgate_store_leader, values: _ _ _ _ 1x2}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 3m
        exp_samples:
          - {labels: 'ALERTS{alertname="MeshgateNotWatched", alertstate="firing", severity="critical"}', value: 1}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 5m
