# X5: device names can be made to collide

**How it showed.** With the first fix of A1, a stale host still joined a VM to another tenant's deleted port, two
bindings could race, and whoever bound first kept the victim off a host.

**Cause.** A tenant could get a port with a name of its choice, by using up ids. Random ids alone would not help: among
90,000 VMs, one try in 12 million hits some name.

**Fix.** A new port's id lies a random step of up to 65,536 above the last, so lists stay oldest first. An id is skipped
if any port of any tenant has its name. What is left is chance: a new port must hit one that was deleted and that its
own stale host still has, at 2^-40 for each such port. Aiming saves only the first 2^24 of those 2^40 tries. Pairs that
release 0.1.0 made keep their ids, and a stale host can still mistake those, so `status` fails until one is replaced.

**Test.** `a_ports_id_cannot_be_foreseen`, `no_new_port_gets_a_device_name_that_any_tenants_port_has`.

**Cost.** Ids take two or three more bytes in records. After 16 million ports in one epoch, a tenant's further ports are
listed in no order, and a deleted one's id comes back with a chance of 2^-38 for each new port.

Scattered ids also undo the bitmap in which agents and relays keep them: each port takes a word of its own, some 14 bytes of a hello where it took about one
(reckoned, not measured). A hello lists at most 87,000 ports, and the other tenants may come as snapshots.

**Pairs from 0.1.0.** A port whose name has been shared is now placed only on a connected host, even after the other was deleted.
Test: `a_port_whose_name_was_shared_is_not_placed_on_a_host_that_is_out_of_touch`.
**Still open:** a server that loads the store after that deletion knows nothing of it. That needs a stored mark, and so a new format.
Test: `a_server_that_starts_knows_of_a_shared_name_whose_other_port_was_deleted`.
