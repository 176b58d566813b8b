# DH8: an earlier flow posed as a new subnet

- **Found by:** an outside test of DD8's fix (8ee48380), which caused it.
- **Showed as:** 20 of 20 forged datagrams passed a VM's rule for a subnet that was made after their flow had opened at a middlebox without relays.
- **Cause:** a gateway doubted such a flow only after a revocation or a listener's edit. But here a gain does the harm: a new subnet, rule, group or member.
- **Fix:** the gateway no longer goes by the kind of change. It asks its own config whether the middlebox and the addressee admit anybody. If not, a host that is behind holds the flows that the outside has opened.
- **Test:** `a_flow_that_is_open_at_a_cut_off_middlebox_poses_to_no_newer_subnet_or_rule`, and the case DH8.
- **A wrong test:** DD8's closed a UDP listener, and expected a TCP connection to stop. It now closes both listeners.
- **Cost:** at such a host, that also holds a flow from a tenant's range that ends at the middlebox itself, or goes to a pool of over 64 members. The gateway asks those rules for each such packet.

| option | why not |
|---|---|
| Count a new subnet as a listener's edit | The test's second half leaks all the same: there the subnet is older than the flow, and only the rule is new. And any new subnet would stop honest flows. |
| Doubt after any change | That is [DD8](DD8-overlap-behind-a-middlebox.md) again. |
