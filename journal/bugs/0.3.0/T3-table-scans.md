# T3: preparing an evacuation overloaded the old host

**Found by** an outside stress test of the agent.

**How it showed.** A host had 500,000 flows, and 22 idle VMs got prepared bindings. Another tenant lost 40% of its packets, and its rules took up to 12.7 s.

**Cause.** Each pull read every flow of the host under the workers' lock, and a late answer caused more pulls. Boots and handovers read the whole table too.

**Fix.** The table keeps a sparse bitmap of each port's slots, by which everything that is done for one port reads. One pull reads 131,072 flows at most: a bound of 8,192 added 7 round trips to the last pull of 100,000.

**Test.** `a_vms_move_and_boot_cost_the_same_however_many_flows_its_neighbour_has`. Beside 3,000 flows a move took 4.6 times the instructions that it took beside 100.

**Cost.** One look-up in a B-tree for each flow that opens or ends.

**Not taken.** A dense bitmap would take 128 KiB for each port with one flow at the table's end.

**Left.** A handover still imports all of one VM's flows in one step, and other tenants' packets wait meanwhile. In a debug build on a busy machine that step took 18 ms for 10,000 flows, 0.2 s for 100,000 and 0.55 s for 260,000.
One pull took 14 ms at most. `a_host_takes_in_a_busy_vms_flows_in_parts` is expected to fail.

Parts alone would not do. Between two of them, the guest's answer on a flow that has yet to come would open it as the guest's own, and so outlive the caller's rule. The port would have to hold its packets until the last.
And the old host's release, a boot and the removal of earlier visits read all of a VM's flows in one step too.

**A failed attempt** is 55ed8610. It took 8,192 flows each millisecond, and made the expected failure pass.
With parts of one flow, the simulator's fixed seeds passed too. But two host tests failed with parts of 8,192:

- `the_private_flows_of_a_blank_table_outlast_the_table_before`: a move from a host of 0.2.0 lost a connection. By reading, looking for the table before the port's flows are merged skips a blank table too soon.
- `a_prepared_move_of_100_000_connections_sends_little_after_the_freeze`: the move no longer ends with the old host's answer. The guest waits a further millisecond for each part.

It also left the one step for a binding that is activated before the guest speaks, since that port serves already. So it was taken back.
