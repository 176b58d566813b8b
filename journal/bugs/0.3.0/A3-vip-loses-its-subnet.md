# A3. A SLAAC subnet is deleted under a VIP (also W7)

- **Found by:** an outside test of the API, and one of writes.
- **How it showed:** The deletion got 204, the balancer named a subnet that was gone, and its floating IP could not be taken away.
- **Cause:** 22 places wrote ports, and nine of them told the balancers. `leave_automatic` did not.
- **Fix:** `Draft::attempt` ends with one pass over what has changed (`neutron/invariants`). It checks VIPs, resolves members, refuses to remove what is still named, and raises revisions. The 40 calls by hand are gone. It refuses only new faults, so what is broken already can be deleted.
- **Test:** `an_automatic_subnet_is_not_deleted_under_a_vip`.
- **Cost:** A few look-ups for each record that a write changes.

Rendering each resource before and after would find a changed revision without any list. That needs a copy of the tenant for each write, and renders a pool's 8,192 members for one of them, so the pass compares records instead.

A bulk request used to copy a group once for each rule, and now does so once. `refused_writes_count_as_work_and_keep_no_move_waiting` relied on that waste for its costly request, and now makes as much work with port forwardings.
