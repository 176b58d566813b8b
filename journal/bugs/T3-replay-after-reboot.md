# T3, P3: after a reboot, a recorded packet was delivered again

**How it showed.** Someone without a key recorded tunnel packets, and sent them to an agent that had rebooted. 50 of 50 arrived twice, and so
did state messages. A first start that failed also left a `peers.table` that hid the reboot from the second.

**Cause.** An empty replay window took any sequence. The guards around that trusted a timer and a 15-bit clock, skipped control packets,
and lasted for one process.

**Fix.** One rule replaces them ([the tunnel](../../docs/internals/tunnel.md#nonces-and-replays)): a window belongs to one salt, and opens only when
its sender has answered a random challenge. The sender knows whether it has answered for that salt before, and so whether anyone can have
taken its packets. Binding the salt also refuses packets from the sender's earlier boots, whose sequences may be higher.

- The review proposed a floor of "what was sent in the last second". That would lose nothing, but a sender whose clock stood still would vouch for old packets.
- Sessions that ended after 60 s of silence failed the simulator's audit: a first packet was lost 7 s after a restart. They now end after 2 s.
- It was later broken by [a copy of the runtime folder](T20-runtime-folder-from-a-copy.md), and its [held packets](T21-held-packets-take-all-room.md) could crowd out others.
- Release 0.1.0 cannot answer, but it obeys a resync. A leap to a random sequence is its challenge.

**Test.** `hostile::a_host_that_has_rebooted_*` (two failed before), `a_gateway_that_has_rebooted_*`, `first_packets_wait_*`, `tunnel::session_tests`,
and the simulator's `no_nonce_repeats_and_no_replay_arrives_*`. Every simulated reboot now loses its windows.

**Cost.** The first packet to a peer, or after 2 s of silence, waits one round trip, needs the way back, and causes two or three packets of 128 bytes.
In a large fleet that is most new connections between hosts. A peer that spoke within 2 s of a receiver's reboot loses one round trip's packets,
and so does a 0.1.0 agent at first contact. A resync may now have a payload, there is a new file, and lanes 8 to 15 are the only ones left for workers.
