# C30: an agent that was called to a stale relay stayed there for 4 s

**How it showed.** In the simulator's seed 5000003001662 a change took over 3 s to reach a gateway, although one relay worked throughout.

**Cause.** That relay had been paused, and the agent had been called away to a stale one. It kept its old stream as a rival, and so opened no other to that relay for 4 s:
a fresh batch would win anyway. But the relay woke with a backlog, and sent 32 stale batches. Nobody confirms a rival's batches, so it sent no more.

**Fix.** The old stream keeps a new one away only for 1.3 s, by when a fresh batch on it has won.

**Test.** `an_agent_that_was_called_to_a_stale_relay_goes_back_in_time` failed before. The seed passes.

**Cost.** One more handshake, if the new relay has not served the agent fresh config by then and the old one's stream has brought none.
