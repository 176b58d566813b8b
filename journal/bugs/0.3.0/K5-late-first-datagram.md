# K5: a VM's UDP socket was answered by two members after its move

**Found by** the simulator, in seed 7000009008153.

**How it showed.** The first datagrams were slow, and meanwhile the client moved from a dying host. 10 of 10 sockets got answers from two members.

**Cause.** The members listed their flows before the slow datagram came, and the new host believed those lists for 193 s.

**Fix.** [Claims](../../udp-claims.md), which has the cost. Whichever datagram comes second meets the other's flow or note.

**Test.** `a_first_datagram_that_its_clients_move_has_overtaken_reaches_no_second_member`, and the case K5.
