# Hosts that are many seconds late (narrowed)

- **Found by** the benchmark, on a machine that was short of CPU.
- **Seen:** a packet passes by a change that is over 3 s old, between two ends that are both that late. One run also reported 35 packets as mistranslated.
- **Cause:** a batch does not show how long it has waited, so such a host took itself for current. Between two late ends no floor is met.
- **Fix:** a host whose batches answer no question of the last 5 s is adrift. It asks a gateway, and [the gate](../../the-gate.md) closes for each tenant in which it is below that one's floor.
- **Test:** `a_host_whose_stream_is_seconds_late_learns_that_it_is_below_the_floor`.
- **Not built:** holding all frames whenever the stream is late. A lost question looks the same, and one tenant's large snapshot would stop every other on that host.
- **Open:** the first 5 s of such a delay, a cloud whose gateways are as late, and a change that is no revocation, such as a deleted port on the same host. The mistranslations were not traced.
