# T40: an agent that had restarted lost what it sent in the first round trip

**How it showed.** In a test of packets that cross. A restarted agent heard a peer first, and then sent it a VM's packets before the handshake was over. The peer dropped those as replayed.

**Cause.** Since [R23](R23-host-cpu.md)'s shorter handshake, a challenge offers the answer to one that the peer's packet implies. Only a new session's packets imply one. The peer's session was old, so it refused
the offer and asked for itself. That was a second challenger for all that the agent knew, so it shut out what it had sent so far.

**Fix.** No offer is made for a session that the table shows to have been answered. That handshake takes three packets again.

**Test.** `packets_that_cross_after_a_restart_or_a_silence_all_arrive`. `after_any_faults_and_replays_they_hear_each_other_again` found nothing.

**Cost.** None after a restart, where the refused offer also took three packets. After a reboot, which loses packets anyway, the offer is still made and refused.
