# C20: a gateway on an old disk served a NAT range that another VM had got

**How it showed.** Simulator seed 5000000602065 at b849d8d, `early-reuse`. A gateway rebooted on an old disk, and heard no relay and no other
gateway. A host with current config answered its question, and yet did not veto it.

**Cause.** Witnesses [veto by the key `released`](R2-old-gateway-disks.md), which rose only for public addresses. A NAT range that had passed to
another VM of the same tenant left it unchanged. The relays' replies in the trace were lost in a cut.

**Fix.** `released` rises past each release of a NAT range too, at the latest in the write that frees the range.

**Test.** `agents_learn_of_a_released_nat_range_before_another_vm_gets_it` failed before.

**Cost.** While VMs are being deleted, each API server makes up to one more small write a second, and each agent logs it.
