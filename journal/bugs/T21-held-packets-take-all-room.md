# T21: one sender's held packets kept out everybody's first packets

**How it showed.** A peer that heard no challenge sent a megabyte, and its receiver then dropped the first packets of all other peers in that tenant.
Someone without a key could do the same with copies of one recorded packet, to a gateway too.

**Cause.** The fix of [T3](T3-replay-after-reboot.md) holds packets for 900 ms, and one sender could take all of its tenant's room.

**Fix.** A packet that is no newer than its sender's window is not held, since no answer would let it in. Beyond its first 16, a sender's packets get only a part of the room.

**Test.** `replays_of_an_earlier_session_take_no_room_from_the_next`, `a_peer_that_hears_no_challenge_leaves_room_for_other_peers_first_packets`.

**Cost.** A host holds 680 KiB of a tenant's bursts during a handshake, and not 1 MiB. After a reboot, replays can still cost their own sender its first round trip's packets.
