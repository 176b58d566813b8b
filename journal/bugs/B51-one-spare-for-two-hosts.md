# B51: a lingering guest's two hosts turned to the same spare range

**How it showed.** The model finds it without `leaves-soon`, so it was outside the assumptions. It then happened on the real cores, also before the last fixes of [register-2](register-2-guest-that-lingers.md).
The port is bound to B while the guest runs on at A. A has lost its state, and hears neither a relay nor B. The gateways tell both that the spare range is unused, and then reboot without having heard of the move.
The guest opens TCP on that range at A, and moves. B gave new connections to the same server the ports of those that were still open.

**Cause.** B turned to the spare on reports from before its guest came. They hold only while the gateways keep their fence.

**Fix.** Only reports since the guest's arrival show a spare to be unused, as for datagrams. B still asks the store for a newer spare at once, and may turn to that, since A cannot learn of it without learning of the move.

**Test.** `its_new_host_gives_out_no_port_of_a_spare_range_that_the_old_one_has_turned_to` failed before. The model keeps the looser rule, as its example for `leaves-soon`. With the new one that search ends without a failure, after 8 million states.

**Cost.** If the old host is silent and the guest comes late, the port's ranges may be rotated twice. If the store is down too, its first TCP through NAT waits until every gateway has answered again. No format changes.

**Attacked** in 256 histories (`nor_does_it_after_other_faults`). The new host restarts on a kept, empty or blank disk, a third host is bound in between, the RARP is lost, the device comes early,
the store is down, and the gateways stay behind or reboot again. No port was given out twice.
