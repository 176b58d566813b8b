# K64. A peer of 0.2.0 loses packets after a reboot, and a pause costs a handshake (open)

- **Found by** a review of the project's own documents.
- **Tests:** the expected failures `a_packet_from_a_last_release_peer_that_has_lost_all_since_a_reboot_is_not_too_old` and `an_exchange_after_a_short_pause_costs_no_more_packets_than_any_other`.

**The handshake: a failed attempt,** in af872c91. A sender without a date kept its session for 30 s, as one with many peers does. The exchange after a pause then cost no handshake.
But the first packet to a peer that had lost its sessions meanwhile was lost, since that peer could not tell it from a replay: `the_first_packet_after_a_pause_reaches_a_peer_that_has_lost_its_sessions_meanwhile` failed.
A sender cannot tell such a peer from a quiet one without asking it, which is the handshake. A lost packet is worse than a round trip, so it was taken back.

**`too_old`: no fix is possible.** Only its echo of the receiver's clock shows the age of a packet from 0.2.0. After a reboot, a fresh packet may echo the old clock, and a late one the new clock, with the same bits.
The receiver already ignores an echo that is older than its own first timestamp. To pass the rest would deliver packets that are seconds late, which a NAT port's next VM could get. It ends with the peer's upgrade.
