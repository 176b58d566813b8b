# B243: a gateway dropped fragments on a range that its VM had kept

**How it showed.** In an attack on [B150](B150-ports-within-a-tenant.md). A rebooted gateway had heard that a VM had lost the first of its two ranges. Datagrams on the second lost all but their first fragment.

**Cause.** A later fragment has no port, and was held against the VM's first range on its address.

**Fix.** Any range that the VM has kept will do. That costs nothing.

**Test.** `fragments_pass_on_the_range_that_a_vm_has_kept`.

**Attacked.** By reading, and by taking out the check of a later fragment's owner on a shared address. That failed no test, and now fails `nor_on_a_range_that_it_has_lost_since_the_first_fragment`.
