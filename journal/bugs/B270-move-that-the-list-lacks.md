# B270: B185's second translation still passed gateways that had heard everything

**How it showed.** In [B185](B185-prepared-move-long-over.md)'s history on the real cores, if the port was then bound to the same host 256 more times, was unbound, or a restore erased the third host's binding.

**Cause.** A gateway refused the outdated host only if the port's list of bindings showed another host before the present one.

**Fix.** It also refuses source NAT of a binding that is older than a full list, or that had been replaced when the port was unbound. And it refuses TCP through source NAT from a host that has missed a restore,
unless it has seen that the restore left the port's binding alone. New datagram flows were already refused then.

**Test.** `a_gateway_refuses_an_outdated_table_although_the_other_host_has_left_the_list`, `and_although_the_port_has_been_unbound` and `and_although_a_restore_has_erased_the_other_hosts_binding` failed before.

**Cost.** Those connections wait until their host hears a relay. For a host that has missed a restore, that includes every port at a gateway that did not see the restore happen.

**Attacked** with over 2,000 sequences of three steps after B185's history: restores, unbinding, full lists, rollbacks, and gateways that reboot or are installed anew. None gave a second translation.
In 180 histories of unbinding, many bindings and restores, with and without a relay, open TCP fared as it did before the fix. The cost shows if a gateway is installed anew, and also if the restore erases a prepared move of that port.
