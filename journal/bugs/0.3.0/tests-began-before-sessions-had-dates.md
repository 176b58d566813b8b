# Tests sent their only datagram to an agent that had just booted

**Found by** running the tests on real devices again and again. `a_guests_tagged_unicast_reaches_no_other_guest` waited for a frame in vain, in 11 of 48 runs on three busy cores.

**Cause.** The test's. In each of those runs the receiver had counted 11 packets as `replayed`: the first frame of a session, and presumably its ten probes. The store had first confirmed a revision to that agent only with the test's last write, or after it.
A session of that date may be older than the agent, so its first round trip is dropped, as [the tunnel's page](../../../docs/internals/tunnel.md#nonces-and-replays) says. Any test that sends one datagram within about a second of its cloud's start could meet that.

**Fix.** A cloud is handed to its test once every agent has had that confirmation, which a new gauge shows. Then 48 of 48 runs passed, and none had such a drop. No limit changed, and nothing is sent again.

**Wrong guess:** a stall of 100 ms, since the first failure came at a load of 66. No agent had counted a late packet.

**Not tried:** the relay could answer a stream's first request at once, and not with its next batch. That would shorten the second for users too.
