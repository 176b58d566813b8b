# C62: after two hosts had rebooted, an outdated table counted as whole

**How it showed.** Simulator seed 3000048003466. A UDP reply for one socket of a VM came to another. The fault is older than C42 and C60.

**Cause.** The walk may pass a rebooted host if its binding is sure to be later than that reboot. The proof comes from the host of the binding before,
which names an uptime at which the store had no later one. A host that knows of no such time sends zero, and the walk took that for the instant of its boot.

1. The guest leaves C, which is cut off. C gives a public port to one socket, and the gateway refuses that datagram.
2. The guest runs on A, which gives the same port to another socket. A move to B is prepared too.
3. A loses power, and B does so a moment later. The port is bound to C again.
4. B answers with zero. So A's bindings seemed to be later than B's boot, and thus than A's. C saw no gap, and took its own old table for whole.

The datapath's tests could not see it, because all their hosts count uptime from the same instant, even over a reboot. Zero is then long ago.

**Fix.** `RemoteClock::earliest` gives no bound for an uptime of zero. That also covers a host that has paused, or whose config was confirmed before its boot.

**Test.** `an_unknown_uptime_is_not_taken_for_the_time_of_a_reboot` failed before, and so did the seed in `nor_do_those_that_once_did`.

**Cost.** Where zero happened to give the right answer, the walk now sees a gap, unless the gateways show that the binding sent nothing. UDP then comes back from them, and TCP through NAT ends.
That takes a reboot of one host, and a later boot of the host before it. No format changes, and zeros from earlier releases are read the new way.

**Tried to break it.** 280 moves, prepared or not, after reboots, restarts and pauses and in store outages, with uptimes that begin at each boot: none ends differently while the gateways answer, and six show that cost without them. No peer of 0.1.0 was run.
