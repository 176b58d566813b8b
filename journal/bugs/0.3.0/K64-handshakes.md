# K64. A peer of 0.2.0 loses packets after a reboot, and a pause costs a handshake (open)

- **Found by** a review of the project's own documents.
- **Fix:** none was attempted. Both follow from [the refusal of replays](../../../docs/internals/tunnel.md#nonces-and-replays).
- **Tests:** the expected failures `a_packet_from_a_last_release_peer_that_has_lost_all_since_a_reboot_is_not_too_old` and `an_exchange_after_a_short_pause_costs_no_more_packets_than_any_other`.
