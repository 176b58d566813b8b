# K7: a late segment reaches a port's next VM (open)

**Found by** a reading of the filter for late segments. [The proof](../N25-late-segment-that-fits.md) was checked again, without its comparison with Linux.

In `a_late_segment_whose_numbers_fit_does_not_reach_the_ports_next_vm` the late segment is, byte for byte, one that the server may send on the new connection. To drop it is to drop those too.

| idea | why it fails |
|---|---|
| NAT shifts the new connection's numbers away from the old one's | The old numbers may have been lost with their host, and a long connection passes through all. |
| A range rests for TCP's 2 h 4 min | A server may be silent for longer, and send just before the new SYN reaches it. |
| The first connection from a reused port to each server waits 2 minutes after its handshake | That is right, and stops every new VM of an old router in plain use. |
| A port never changes VMs | Public ports run out. |

**A failed attempt,** in 86b61395. A server that still has the old connection answers the new SYN with a bare ACK. The attempt then left that port, so that a connection opens only where the server has none.
But the late segment needs no such server: it may have sent it and then given up, or rebooted. So the test above still failed. And a server in TIME_WAIT gives the same ACK, so in plain use one SYN left from two public ports,
which is [K13](K13-repeated-syn.md). `a_syn_that_meets_time_wait_resets_it_and_then_tries_another_port` showed that.
