# W9. A resource changes, and its `revision_number` does not

- **Found by:** an outside test of writes.
- **How it showed:** A subport followed its parent, or a floating IP lost its port abroad, and an old `If-Match` held.
- **Cause:** 31 calls raised revisions by hand. The floating IP's port is deleted in another tenant.
- **Fix:** The pass that ends every write ([A3](A3-vip-loses-its-subnet.md)) raises them, also those of balancers and pools whose lists change. A gateway's port has its router's. The floating IP is shown at its next revision until its own tenant has saved that ([O3](O3-floating-ip-keeps-its-port.md)). Waiting for that write instead would have slowed each port's deletion, and left a gap after a crash.
- **Test:** `a_subport_that_follows_its_parent_has_a_new_revision`, `a_floating_ip_that_loses_a_port_abroad_has_a_new_revision`.
- **Cost:** One more record when a balancer's part comes or goes.
