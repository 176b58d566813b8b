# W3: a host that missed one deletion carries nothing for that tenant after a reboot (open)

**How it showed.** A host was off, or lost its power, as a rule was deleted. It came back on an intact disk while no relay ran. The tenant's VMs on it had no network, even by other rules.

**Cause.** [Rb](Rb-old-host-disk.md)'s witnesses say only at which version something was last taken away. The host cannot tell that from an old disk, nor which packets it concerns.

**Fix.** None yet. Hosts would have to pass config to each other, and a stolen host could then write a tenant's rules. A list of the deleted rules' ids would be safe, but witnesses keep no such history.

**Test.** `a_host_that_missed_one_deletion_carries_what_other_rules_allow_after_a_reboot` is expected to fail.

**Cost.** Promise 5, for that tenant on that host, until any one relay that has the change is reached. The store is not needed.
