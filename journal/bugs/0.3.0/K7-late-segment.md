# K7: a late segment reaches a port's next VM (open)

**Found by** a reading of the filter for late segments. Nothing was built this time. [The proof](../N25-late-segment-that-fits.md) was checked again, without its comparison with Linux.

In `a_late_segment_whose_numbers_fit_does_not_reach_the_ports_next_vm` the late segment is, byte for byte, one that the server may send on the new connection. To drop it is to drop those too.

| idea | why it fails |
|---|---|
| NAT shifts the new connection's numbers away from the old one's | The old numbers may have been lost with their host, and a long connection passes through all. |
| A range rests for TCP's 2 h 4 min | A server may be silent for longer, and send just before the new SYN reaches it. |
| The first connection from a reused port to each server waits 2 minutes after its handshake | That is right, and stops every new VM of an old router in plain use. |
| A port never changes VMs | Public ports run out. |
