# A balancer goes on choosing a member whose host opens no flow

- **Found by:** an outside test of the fixes after 0.3.0.
- **Showed as:** 4 and 5 of 10 calls timed out beside a healthy member.
- **Cause:** [a host that lacks a revocation](F1-stale-receiver-admits.md) holds each call, but its checks pass, so it goes on giving leases.
- **Fix:** [such a host takes every call that the chooser's rules allow](J3-cut-off-host-refuses-too-much.md).
- **Test:** `a_member_on_a_cut_off_host_serves_until_its_own_rule_goes`, and the case J4.
- **Rejected:** giving no lease until the host has caught up. A pool without a monitor has no leases, and a healthy member would be lost.
