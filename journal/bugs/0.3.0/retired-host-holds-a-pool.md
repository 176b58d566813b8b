# A retired host's member still held up its pool

- **Found by** a reader of the claims' cost.
- **Seen:** Beside a dead gateway, no UDP flow opened, and retiring the dead host did not end that. Its member kept its share of a limit too.
- **Cause:** A forced retirement leaves ports bound, and only the binding was looked at.
- **Fix:** A member on a retired host counts as unbound.
- **Tests:** `retiring_either_a_dead_gateway_or_a_dead_host_lets_new_flows_open`, `a_retired_hosts_member_keeps_no_share`.
