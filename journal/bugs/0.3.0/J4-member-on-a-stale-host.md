# A balancer goes on choosing a member whose host opens no flow

- **Found by:** an outside test of the fixes after 0.3.0.
- **Showed as:** 4 and 5 of 10 calls timed out beside a healthy member.
- **Cause:** [a host that lacks a revocation](F1-stale-receiver-admits.md) holds each call, but its checks pass, so it goes on giving leases.
- **Fix:** **none yet, and none was tried.** Such a host should give no lease until it has caught up.
- **Test:** the expected failure `a_member_whose_host_opens_no_flow_is_not_chosen`.
- **Cost:** none.
