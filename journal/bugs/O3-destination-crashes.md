# O3: one host's crash cut off a VM on another

**How it showed.** The destination of a live migration crashed just after the guest had resumed there. libvirt resumed it on the source, where it stayed dark until the dead host came back.

**Cause.** The source was frozen until the prepared binding was deleted, and Nova leaves that to the dead host's nova-compute.

**Fix.** A frozen host that hears its guest over 2 s after the freeze says so in its list of devices, and an API server calls the move off. The inactive binding stays, so Nova's late
requests get their usual answers. Binding the port to the host that it has also calls off a move whose new host is gone.
The first version only listened, and failed with real Nova, whose guest had nothing to say. So a frozen host now sends its device an ARP probe each second.

**Test.** `a_frozen_host_probes_its_device_until_a_silent_guest_answers`, `hosts_say_where_the_guest_runs_until_the_move_is_ended`, `a_move_whose_guest_has_fallen_back_is_called_off_and_one_under_way_is_left_alone`, and `test_unfinished_migrations.py` with real Nova.

**Cost.** The guest is dark for about 3 s, and for as long as the store is down. One optional field in a host's list of devices, which a new host sends once more in each move.
