# D3: an outsider's flood filled the control sockets

**How it showed.** At 190,000 datagrams a second to a forwarded port, another tenant on that host lost 18 to 52% of its inbound UDP.

**Cause.** Each packet that opened a flow, or found its record old, sent `Renew` to one or two gateways. Those messages skip the fair queue, and had no limit.

**Fix.** A flow has one renewal under way. A host has a budget for them, of which a tenant gets as many as are left. A new flow that gets none is dropped,
since no gateway would know of it.

That budget is each host's, so a flood at dozens of hosts could still load a gateway. It cannot refuse a renewal, since the flow is open by then. So it counts those of new
forwarded flows in a budget of the same kind, and answers `Crowded` to any beyond the tenant's share. The host then opens no more for that tenant until its period ends.
That left a quiet port of the same tenant, on a host that nobody flooded, two new callers a second. A host now heeds it only after 64 of the tenant's renewals in a period.

**Test.** `a_flood_at_a_forwarded_port_causes_few_renewals_and_leaves_room_for_another_tenants`, `a_flow_has_one_renewal_under_way`,
`a_flood_at_forwarded_ports_of_many_hosts_costs_a_gateway_no_more_than_at_one`, `a_flood_at_some_hosts_leaves_the_tenants_quiet_forwarded_port_on_another_its_callers`.

**Cost.** A tenant's forwarded UDP ports on one host take about 4,000 new flows a second, and on all hosts about 8,000 for each gateway that is told.
Each host gets up to 64 and one round trip's worth more in every 500 ms, and during a flood no more than that. The message is new, and a host of 0.1.0 ignores it.
