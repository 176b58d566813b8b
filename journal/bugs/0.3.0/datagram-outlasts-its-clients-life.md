# A datagram of a client's last life reached a second member

- **Found by** the simulator, seed 7000021001382.
- **Seen:** A client's host lacked its pick, and guessed. The datagram waited, since the real member's host was silent. The client was then booted on another host, and the guessed member got the datagram.
- **Cause:** A booted guest's table lacks nothing of its own life, so its host vouched that no other member had the flow.
- **Fix:** For 192 s after a guest's arrival, its host vouches only for a flow that it has. The claim otherwise asks all members. The model already allows any witness not to be whole.
- **Cost:** Such a claim waits beside a silent member. It is only for sockets that the boot has ended.
- **Test:** `a_datagram_that_outlasts_its_clients_life_reaches_no_second_member`.
