# W30: what one rebooted host passed on stopped a whole tenant on another

**How it showed.** Two hosts rebooted without a relay and without one rule's deletion. The tenant had deleted 16 rules before. The second host carried nothing, although a gateway had named the rule (promise 5).
So too beside a host on a much older disk. And a host that had missed a router's loss of its external gateway closed all its ports with NAT ranges, even for switching.

**Cause.** The first host [passed on](Rb-old-host-disk.md) the news together with its own list. That made 17, so it named none, which is a veto. A gateway lacks a port whose ranges have gone, and the roll call took that for a deletion.

**Fix.** A host leaves out its own list if both do not fit. A veto at second hand gives way to a list that reaches as far. After the loss of a default route, the gateways are not asked about ports.

**Broken again.** Two gateways at different versions together named 17 rules, and the first host again passed on none. It now passes on 32, which holds any lists that cover what it has missed.
So that this fits in a packet, an answer ends before 1,200 bytes. `nor_does_it_if_the_first_host_has_heard_lists_of_two_versions` failed before.

**Test.** `what_is_passed_on_does_not_stop_a_tenant_whose_loss_can_be_named`, `two_hosts_that_missed_a_tenants_twentieth_deletion_carry_the_rest`, `one_that_missed_a_routers_loss_of_its_way_out_still_switches`.

**Cost.** A stolen host's list can outweigh a veto at second hand, but none at first hand. If a default route has gone too, only a host can show that a port was deleted.
