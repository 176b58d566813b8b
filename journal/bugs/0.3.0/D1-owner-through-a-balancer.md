# D1: a network's owner passed a guest's group by way of its balancer

**Found by** a review of the causes of the other finds.

**How it showed.** The owner's VM had a wide address pair, and sent from the address of a guest's VM. 20 of 20 datagrams reached the guest's member through its `ovn` balancer, and none directly.

**Cause.** There were two `groups_of`, and the member's rules asked the one that knew no projects.

**Fix.** There is one now, which knows each port's project, and the member's rules ask that.

**Test.** `a_networks_owner_is_in_no_guests_group_by_way_of_that_guests_balancer`.

**Cost.** None.
