# K8: a server's old stream reached an evacuated VM's new socket

**Found by** a reading of the rule for a boot.

**How it showed.** A VM with 200 UDP flows was evacuated from a dead host. Some of its next 200 sockets got the old public ports.

**Cause.** Only hosts were asked for the last life's flows.

**Fix.** A host that may lack them asks the gateways at the boot, by a query that fences nothing. It reserves each reported public tuple until that flow would have expired. Two gateways have each stream, so one may be dead.

**Test.** `an_evacuated_guest_gets_no_public_port_to_which_a_server_may_still_send`.

**Cost.** One query to each gateway at such a boot. A silent one is asked once a second for 192 s.

**A failed attempt** held new datagram flows for up to 100 ms after the boot. That broke `a_booted_guests_first_packet_needs_no_store_gateways_report_or_wait`, which is row 79.

## When the gateways have lost it too

The case K8 reboots both gateways, and 70 of 200 new sockets got the old stream. That was first given up, on the argument that no node knows the old ports. But the server does, and each of its datagrams names one.

**Fix.** For 192 s after such a boot, the host notes each server and public port of a UDP datagram that finds no flow. A new socket takes such a port only if no other is free. One that has its port already [keeps it](DE3-hole-punching-after-a-boot.md).
A reservation in the flow table would have outlasted a restart, but forged datagrams could then bar every port, or fill the table. DNS and NTP are left out, so that nobody can steer a resolver's port.

**Tests.** `an_evacuated_guest_gets_no_forgotten_port_to_which_a_server_has_sent_since_its_boot`, `datagrams_to_all_of_a_booted_guests_ports_stop_none_of_its_sockets`, and the case K8.

**Cost.** Up to 20 KiB for such a port, for 192 s. It notes 3,584 streams at most, and a restart or a move forgets them.

## What remains

A server that is silent from the boot until the socket opens. Take one history for each public port that the last life's socket may have had. No node's memory and no packet differs between them, so the host chooses the same port in all, and is wrong in one.
The old stream's next datagram then has the bytes of an answer. Only a port that the last life cannot have had, or a wait of 3 minutes, is safe. The first needs the store, and row 79 promises NAT at once and without it.
Expected to fail: `an_evacuated_guest_gets_no_public_port_that_every_gateway_has_forgotten`.

**Two more ways were weighed, and not built.**

- Such a boot could put its first sockets on the spare range. But a VM that has been through one such boot has its oldest streams there, and the next would hit them with 1 in 128 where it now has 1 in 512. No choice that needs no memory does better than chance.
- It could ask the store for fresh ranges, without waiting for them. After a power cut every VM would do so at once, and hold its old ranges for 4 minutes beside the new. Routers would take further public addresses, or leave VMs with their spares alone. It would not help while the store is down.
