# C2: a late batch passed for current config

**How it showed.** A guest returned to a host whose relay stream lagged. The host took its old table for whole, and translated
live flows again.

**Cause.** A batch was dated by its arrival. The simulator hid that, since no stream was over 40 ms late.

**Fix.** The host sends its own time, and the relay echoes it once the leader has answered a read that began later. Only an echo
shows that config is current.

**Test.** The two `a_batch_from_before_*`, the scenario `back_over_a_slow_link`, and the `lagging` and `restless` seeds.

**Cost.** A small request from each host every 0.8 s. After a reconnect a new device waits up to 200 ms longer. Relays must be
upgraded first.
