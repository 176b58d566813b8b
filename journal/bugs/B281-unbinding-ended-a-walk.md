# B281: a host that never had the guest hid an earlier table, once the port had been unbound

**How it showed.** Simulator seeds 5000070000235 and 5000070000274 lost TCP through NAT as `no_flow`. A port was bound to a host for a moment, moved on, was unbound and was bound again.

**Cause.** That host had a fence and no table. When the port was unbound it dropped its record at once. To keep the fence it noted that it had given up all it knew until then, and that ends a walk.

**Fix.** It keeps the record for as long as an unbound port's flows, which is 10 minutes.

**Test.** `a_host_that_the_guest_never_came_to_hides_no_earlier_table_once_the_port_was_unbound` failed before. `nor_does_one_that_hears_late_of_an_earlier_unbinding` is the second seed, whose host was behind.

Of 3,000 mixed seeds from 70,000,000, 11 lost a connection before. After its first half three did. Two of those are clean now, and 5000070002137 is [B183](B183-move-back-after-two-reboots.md).

**Cost.** One of the host's 4,094 places for that time. No format changes.

**Attacked** by someone else, who found nothing. On a full host the record does keep a new port waiting, until it expires or its port is deleted: `an_unbound_port_that_never_came_gives_its_place_back`.
