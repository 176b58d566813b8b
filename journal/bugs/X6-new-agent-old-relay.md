# X6: a new agent beside a relay of 0.1.0 lost connections

**How it showed.** Four scenarios of moves lost connections when agents were upgraded before relays. None gave a wrong
answer.

**Cause.** A host takes its config for current only on a relay's echo, and 0.1.0 echoes nothing.

**Fix.** A batch names its relay's format. Under `Format::SECOND`, the agent gets the same proof from that relay's
replies to its probes, which carry a revision and its age (`sync/follow/echoes.rs`). The age counts from when the probe
was sent, so no delay makes config look newer. Refusing such a relay would have left the agent without config, and
trusting its batches' ages would have brought C1 back.

**Test.** `only_a_read_that_began_after_the_request_confirms_it`. `a_host_gets_its_confirmation_from_a_relay_that_echoes_none`
runs the agent's control loop against a stand-in for the old relay.

**Cost.** One field in each batch. Beside an old relay a host sends a few probes a second, and a confirmation can wait
for the next heartbeat. Those replies are not authenticated, and with UDP filtered there are none. So relays should
still be upgraded first.
