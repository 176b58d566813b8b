# What to do about each is in docs/operating/troubleshoot.md.
groups:
  - name: meshgate-control
    rules:
      - alert: MeshgateProcessDown
        expr: up{job=~"meshgate-(store|relay|api)"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} on {{ $labels.instance }} does not answer."
      - alert: MeshgateStoreHasNoLeader
        expr: (max(meshgate_store_leader) or (max(up{job="meshgate-store"}) * 0)) == 0 unless on () (meshgate_store_absentees > 0 or meshgate_store_lacks_writes == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Writes are refused. Hosts forward on their last config."
      - alert: MeshgateStoreMemberHeldBack
        expr: meshgate_store_unverified == 1 unless on () (meshgate_store_absentees > 0 or meshgate_store_lacks_writes == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot trust its disk. Its /healthz says what it waits for."
      - alert: MeshgateStoreWaitsForMember
        expr: max(meshgate_store_absentees) > 0 unless on () meshgate_store_lacks_writes == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Writes and rebooted hosts wait for a store member that is silent or keeps failing. Repair it, or run the `meshgate give-up` command that `meshgate status` prints."
      - alert: MeshgateStoreLacksWrites
        expr: max(meshgate_store_lacks_writes) == 1
        labels: {severity: critical}
        annotations:
          summary: "The store members that are back lack writes that an agent, a relay or an API server holds. Bring the missing member's disk back."
      - alert: MeshgateStoreWentOnWithoutWrites
        expr: meshgate_store_given_up_copies > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} was given up, and has returned with writes that the store lacks. If another member's disk was old, confirmed writes are lost. Its --dir keeps them in given-up-*."
      - alert: MeshgateStoreReplacedDisputedDatabase
        expr: meshgate_store_disputed_copies > 0
        labels: {severity: warning}
        annotations:
          summary: "The database of {{ $labels.instance }} differed from another member's, and has been replaced. It may have been the sound one. Its --dir keeps it as db.disputed-*."
      - alert: MeshgateStoreFilling
        expr: meshgate_store_size_bytes / meshgate_store_quota_bytes > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has used {{ $value | humanizePercentage }} of --quota-mib."
      - alert: MeshgateStoreRefusesMembers
        expr: meshgate_api_store_room_bytes < 256 * 1024 * 1024 and on() max(meshgate_store_size_bytes / meshgate_store_quota_bytes) > 0.5
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The store is short of space, so large projects can only delete. Raise --quota-mib."
      - alert: MeshgateStoreDiskLow
        expr: meshgate_store_disk_free_bytes < 2 * meshgate_store_size_bytes + 1e9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full."
      - alert: MeshgateStoreOutOfSpace
        expr: meshgate_store_out_of_space == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Writes are refused for lack of space on {{ $labels.instance }}."
      - alert: MeshgateRelayStale
        expr: meshgate_relay_stale_seconds > 3
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The relay {{ $labels.instance }} has lost touch with the store."
      - alert: MeshgateApiUnhealthy
        expr: meshgate_api_healthy == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The API server {{ $labels.instance }} refuses requests. Its /healthz says why."
      - alert: MeshgateWritesUnknown
        expr: sum(rate(meshgate_api_writes_total{outcome="unknown"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Writes keep timing out in the store."
      - alert: MeshgateWritesThrottled
        expr: sum(rate(meshgate_api_writes_total{outcome="throttled"}[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Some project keeps writing more than its share. The audit log shows who writes."
      - alert: MeshgateLoginsFailing
        expr: sum(rate(meshgate_api_logins_failed_total[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Somebody keeps sending wrong passwords or tokens. The audit log has the address."
      - alert: MeshgateAuditLogLosesEntries
        expr: increase(meshgate_api_audit_lost_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log."
      - alert: MeshgateLedgerNotKept
        expr: increase(meshgate_api_ledger_failures_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot save usage, or who has a public address. Its log names the file and the cause."
      - alert: MeshgateAddressLogTooSmall
        expr: meshgate_api_address_log_shortfall_seconds > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The address log of {{ $labels.instance }} will keep {{ $value | humanizeDuration }} less than it should. Raise --ledger-file-gib, or lower --address-log-days."
      - alert: MeshgateAddressesNotFreed
        expr: meshgate_api_gateways_unconfirmed_seconds > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A gateway is not confirming releases, so public addresses cannot be reused. `meshgate status` names it."
      - alert: MeshgatePublicPoolDraining
        expr: predict_linear(meshgate_api_public_addresses[10m], 4 * 3600) > meshgate_api_public_pool_size and meshgate_api_gateways_unconfirmed_seconds > 60
        labels: {severity: critical}
        annotations:
          summary: "A gateway is not confirming releases, and at this rate the public pool is empty within four hours. Restart or retire it."
      - alert: MeshgatePublicPoolFilling
        expr: max(meshgate_api_public_addresses / (meshgate_api_public_pool_size > 0)) > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the public addresses are held or resting. Add a public subnet."
      - alert: MeshgateIpv6PoolFilling
        expr: max(meshgate_api_ipv6_prefixes / (meshgate_api_ipv6_pool_size > 0)) > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the public IPv6 prefixes are held or in quarantine. Add a prefix to the subnet pool."
      - alert: MeshgateNovaRefusesEvents
        expr: increase(meshgate_api_nova_events_total{outcome="refused"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Nova refuses events, so VMs may fail to boot. The log of {{ $labels.instance }} says why."
      - alert: MeshgateNovaUnreachable
        expr: increase(meshgate_api_nova_events_total{outcome=~"failed|expired"}[1m]) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot deliver its events to Nova."
  - name: meshgate-fleet
    rules:
      - alert: MeshgateChangesLate
        expr: meshgate_relay_lag_seconds > 3
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "An agent of {{ $labels.instance }} is more than 3 s behind. `meshgate wait` names it."
      - alert: MeshgateHostsDisconnected
        expr: max(meshgate_api_agents_enrolled{role="host"}) - max(meshgate_api_agents_connected{role="host"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} hosts have no relay, and get no changes."
      - alert: MeshgateGatewayDown
        expr: up{job="meshgate-gateway"} == 0 or meshgate_agent_healthy{job="meshgate-gateway"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The gateway {{ $labels.instance }} is out of service. Its /healthz and `meshgate status` say why."
      - alert: MeshgateUplinkDown
        expr: meshgate_agent_uplink_up == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The gateway {{ $labels.instance }} has no way to the outside. It stays in service if no other has one. Its log says why."
      - alert: MeshgateNoGateway
        expr: sum by (instance) (rate(meshgate_agent_drops_total{reason="no_gateway"}[1m])) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} finds no live gateway."
      - alert: MeshgateDevicesMissing
        expr: meshgate_agent_devices_missing > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} ports on {{ $labels.instance }} have no device, and carry nothing. `meshgate status` lists them."
      - alert: MeshgateProxyFailing
        expr: meshgate_agent_proxy_failing > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Guests on {{ $labels.instance }} get no metadata or no DNS. `meshgate status` says why."
      - alert: MeshgateWebProxyFailing
        expr: meshgate_agent_web_proxies_failing > 0 or up{job="meshgate-web"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A web load balancer's proxy on {{ $labels.instance }} does not follow its config. Read `journalctl -u meshgate-web`."
      - alert: MeshgatePhysicalDeviceMissing
        expr: meshgate_agent_physical_devices_missing > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A device of --physical-network on {{ $labels.instance }} is down or gone. Guests there cannot reach that network."
      - alert: MeshgateFlavorLimitsIgnored
        expr: meshgate_agent_guests_with_flavor_limits > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Guests on {{ $labels.instance }} have a flavor with quota:vif_* limits, which do not apply. Give their ports a QoS policy."
      - alert: MeshgateHookMissing
        expr: meshgate_agent_hook_missing > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "libvirt on {{ $labels.instance }} runs without Meshgate's hook. New guests there have no NAT, and new bindings fail."
      - alert: MeshgateGuestUnreported
        expr: meshgate_agent_ports_without_run > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} ports on {{ $labels.instance }} have no NAT, because nothing has reported how their guests started."
      - alert: MeshgateMoveStuck
        expr: max(meshgate_api_moves_stuck) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} moves have been prepared for minutes, and are not under way. `meshgate status` names them."
      - alert: MeshgateCertificateExpiring
        expr: (meshgate_agent_certificate_expiry_timestamp_seconds > 0 or meshgate_relay_certificate_expiry_timestamp_seconds > 0 or meshgate_api_certificate_expiry_timestamp_seconds > 0) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days. Run `meshgate renew` there, which says what is wrong, or renew it by hand."
      - alert: MeshgateRotationWaits
        expr: max by (agent) (max_over_time(meshgate_api_rotation_awaits[2m])) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "No tunnel key is replaced while {{ $labels.agent }} has no relay. Mend it or retire it. It is cut off from the others after a day, or within an hour of a retirement."
      - alert: MeshgatePeerRefuted
        expr: increase(meshgate_agent_peers_refuted_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "An enrolled agent told {{ $labels.instance }} of a binding that the store never had. A host of that tenant may have been broken into."
      - alert: MeshgateConfigDiskFailed
        expr: max_over_time(meshgate_agent_config_disk_failed[1m]) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The config disk of {{ $labels.instance }} is full or read-only. It forwards, but must fetch its whole config after a reboot."
      - alert: MeshgateConfigDiskStalled
        expr: meshgate_agent_config_disk_stalled == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The config disk of {{ $labels.instance }} does not finish writes. The agent forwards. Do not restart it until the disk answers."
      - alert: MeshgateStateUnsaved
        expr: meshgate_agent_state_unsaved == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no room under /run. Make some before its agent restarts, or connections will be lost."
      - alert: MeshgateAgentTooOld
        expr: meshgate_agent_config_unreadable == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot read a tenant's config, and drops its packets. Upgrade it."
      - alert: MeshgateDeviceUnfiltered
        expr: meshgate_agent_device_filter_failures_total > 0
        labels: {severity: warning}
        annotations:
          summary: "Only taps.nft keeps some VMs from the kernel of {{ $labels.instance }}. The agent's log says why."
      - alert: MeshgateFlowTableFilling
        expr: meshgate_agent_flows / meshgate_agent_flow_capacity > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The flow table of {{ $labels.instance }} is {{ $value | humanizePercentage }} full."
      - alert: MeshgateAgentOverloaded
        expr: meshgate_agent_overloaded == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has more packets than it can forward, and sheds new connections."
      - alert: MeshgateUnderlayFull
        expr: meshgate_agent_congested == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A path from {{ $labels.instance }} through the underlay is full, and new connections are shed."
      - alert: MeshgateNatExhausted
        expr: rate(meshgate_agent_drops_total{reason="nat_exhausted"}[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A VM on {{ $labels.instance }} has run out of NAT ports."
      - alert: MeshgateConnectionStateLost
        expr: increase(meshgate_agent_migrations_overdue_total[10m]) > 0 or rate(meshgate_agent_drops_total{reason="unconfirmed"}[2m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops connections whose state it cannot confirm."
      - alert: MeshgateForgedTunnelPackets
        expr: rate(meshgate_agent_drops_total{reason=~"forged|replayed"}[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} receives {{ $labels.reason }} tunnel packets."
  - name: meshgate-monitoring
    rules:
      - alert: MeshgateNotWatched
        expr: max(up{job="meshgate-api"}) == 0 or (max(up{job="meshgate-api"}) unless on () up{job="meshgate-store"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No API server answers Prometheus or gives it its targets, so other alerts cannot fire."
