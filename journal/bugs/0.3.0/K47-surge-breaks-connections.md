# K47, K65. Overload breaks established connections (open)

- **Found by** a review of the project's own documents.
- **Cause:** a busy agent drops every packet after 100 ms, while the share of new connections that it shed followed a moving average. So some new ones passed while open ones lost packets.
- **Failed attempt:** in 5de26f17, an agent whose latest wait was over 100 ms refused 99% of new connections, and so did the hosts of such a gateway.
  That put the two in the right order, but as many connections broke. It was taken back, since it only cost new connections.
- **Open.** The expected failures are `an_agent_that_still_opens_connections_drops_no_packet_of_an_open_one` and `an_open_connection_loses_nothing_to_a_surge_that_refusing_new_ones_does_not_end`.

`benchmarks/few-cores 1 OUT --scale 0.05 --set traffic.connections_per_s=N` ran on `dev` builds, three at a time, on cores that compilers shared. A star marks a run that was invalid for a late generator.

| broken connections | N = 1,500 | 1,100 | 1,100 |
|---|---|---|---|
| before | 867\* | 598 | 961\* |
| by the latest wait: that attempt, but also while the average sheds no first try | 932\* | 1,428\* | 407 |
| open connections may wait for 500 ms | | | 408\* |
| both, the failed attempt in ae87a669 | 698\* | 622 | |

No row differs from the first by more than its runs do from each other, so it has shown no gain. With both, `overdue` fell from 62,928 to 20,382, and as many connections broke.
The longer wait was taken back, since it lets a flooded queue delay each of its packets five times as long. [Earlier attempts](../../shedding.md) did no better.
The likely cause is that reading and refusing the surge itself fills the core, which no choice among packets that have been read can mend. That was not shown.

**K65,** a flood on the emulated VMs' socket that was all dropped as `overdue`, [had been mended](../../full-cores.md#a-flooded-port-got-nothing) before 0.3.0, and an older page still called it open.
`run.py --parts ceilings` now passed 17,112 packets a second through a host and 21,308 through a gateway, on a `dev` build and a busy machine. Its test is `a_flooded_ports_overdue_packets_are_dropped_together_and_its_fresh_one_passes`.
