# BE5: a forwarder passed no new UDP after a failed move

**Found by** an outside test of the fixes to moves.

**How it showed.** A forwarding VM's port was bound to another host and back, or had two cold migrations. For 192 s its neighbours opened no UDP flow through it. The first was a regression of 9f8ac0c8.

**Cause.** The wait is for flows that the VM may have handed back to a neighbour's host, which translates them. [K36's fix](K36-forwarders-move.md) tried to prove by the table's age that none was lost, and each new history broke that chain.

**Fix.** During the wait, the host asks the neighbour's host about each new flow (`host/neighbours.rs`), and opens it if that has no translation and lacks none. The age that a cold migration carried is gone.
A host remembers that a socket had a translation before its datagrams went to the forwarder, since a resumed flow does not name its filter.

**A second translation that this would have caused.** After an evacuation the neighbour's socket lives on, and its next datagram would have drawn a new port at once. So a boot resumes the flows that the gateways report for other addresses than the port's own.
If they have lost it too, that socket gets a new port, as [any that every node has lost](K37-stream-beside-a-dead-gateway.md).

**A wrong guess** was that the neighbour's host can tell an old socket by its answers. Without a route to the forwarder, no answer reaches it.

**Tests.** `a_vm_forwards_a_neighbours_datagrams_wherever_its_port_has_been`, `a_filter_that_has_lost_a_flow_takes_it_from_no_host_that_has_just_translated_it`, `a_neighbours_stream_keeps_its_public_port_after_the_forwarders_evacuation`, and the case BE5.

**Cost.** One round trip for each such flow, for 192 s. Two new messages; 0.3.0 ignores the question, so the wait stays beside it.
