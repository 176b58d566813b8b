# K8: a server's old stream reached an evacuated VM's new socket

**Found by** a reading of the rule for a boot.

**How it showed.** A VM with 200 UDP flows was evacuated from a dead host. Some of its next 200 sockets got the old public ports.

**Cause.** Only hosts were asked for the last life's flows.

**Fix.** A host that may lack them asks the gateways at the boot, by a query that fences nothing. It reserves each reported public tuple until that flow would have expired. Two gateways have each stream, so one may be dead.

**Test.** `an_evacuated_guest_gets_no_public_port_to_which_a_server_may_still_send`.

**Cost.** One query to each gateway at such a boot. A silent one is asked once a second for 192 s.

**A failed attempt** held new datagram flows for up to 100 ms after the boot. That broke `a_booted_guests_first_packet_needs_no_store_gateways_report_or_wait`, which is row 79.

**What remains, and why.** If the gateways have lost the record too, no node knows the old ports, and row 79 forbids waiting for the store's fresh range or for 3 minutes. The same goes for a socket that is opened within a round trip of the boot.
Expected to fail: `an_evacuated_guest_gets_no_public_port_that_every_gateway_has_forgotten`.

**Two more ways were weighed, and not built.**

- Such a boot could put its first sockets on the spare range. But a VM that has been through one such boot has its oldest streams there, and the next would hit them with 1 in 128 where it now has 1 in 512. No choice that needs no memory does better than chance.
- It could ask the store for fresh ranges, without waiting for them. After a power cut every VM would do so at once, and hold its old ranges for 4 minutes beside the new. Routers would take further public addresses, or leave VMs with their spares alone. It would not help while the store is down.
