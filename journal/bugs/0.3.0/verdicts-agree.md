# A check that five ways to a verdict agree

A verdict was written again for open flows, stale senders, logs and traces, and each copy left something out.
`datapath/tests/host/verdicts.rs` now compares them with a new flow's, on random configs with guests, pairs, routes and a balancer, in both IP versions.

It found two more mistakes at once:

- A stale host's routed packet passed for a switched one, if its port had no port security and was on the next hop's network. So a deleted route still led there.
- While it was being written, the fix for [a virtual IP behind a middlebox](Q3-floating-ips-behind-a-middlebox.md) took any port with an exact pair for that address's VM, and skipped the check of its route.

400 seeds then agreed. It has no calls from the outside, no physical network and no private VLAN.
