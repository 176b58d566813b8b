# The reverse path check looked at the wrong end of a flow

- **Found by** the simulator's seed 8000023000606, at a81af016, where an assertion failed. It does at 40f59d4d too. Released programs have no such assertions.
- **Cause:** a VM's UDP peer had an IPv6 address whose prefix went to another tenant, and so to the outside. The flow that replaces the old one keeps the VM as its opener, and the check took the opener's source for the outside's.
- **Fix:** it checks what the peer sends.
- **Test:** `the_outside_takes_over_a_flow_of_datagrams_whose_peers_prefix_has_changed_tenants`.
