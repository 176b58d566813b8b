# R23: with the fixes, 4,000 hosts no longer fit one machine at 20,000 connections a second (open)

**How it showed.** `corvale-failover` passed one of four runs. In the others changes took effect late and packets were dropped, although every host had applied every change
within 3 s. [The figures](../docs/performance.md#what-the-fixes-cost) are beside those of release 0.1.0.

**Cause.** The hosts get 18 or 19 cores, of which release 0.1.0 uses 15 to 17. Beyond that they shed connections. In such a fleet most exchanges follow 2 s of silence between their two agents,
so each needs a [handshake](T3-replay-after-reboot.md), and a gateway [probes](R30-late-hosts-probed-harder.md) the host besides. Each such packet wakes a cold process.
Late hosts caused yet more packets (R30, [R31](R31-testimony-storm.md)). The extra memory was mostly the set of X5's scattered ids.

**Fix.** In part. R30 and R31 are fixed. A handshake takes two packets and not three, since a session's first packet serves as a challenge. A host keeps an id in six bytes.
That leaves 10 million datagrams more than the 17 million of 0.1.0, and three of three runs still fail.

- Sessions of a busy agent were made to last 10 s after their peer was last heard, and gateways probed rare packets' hosts every 10 s. That saved 3 million datagrams and about one core.
  Three of three runs still failed, if narrowly. It was not kept, since it loses a packet after a quick reboot, and finds a cut later. First contacts need a handshake whatever is done.
- A sender could vouch for its first packets by its own clock. But if that has stood still, a recording is delivered twice.

A quarter fewer connections hardly relieve the hosts, and two of three runs still failed, as did one of 0.1.0. In all three the first violations came 3 to 5 s after the killed relays
had restarted. That is not traced, nor is the largest agent's memory, which has grown from about 50 MiB to 140.

**Test.** `two_packets_prove_both_directions`, `scattered_ids_take_little_room_and_are_listed_as_they_were`. `an_exchange_after_a_short_pause_costs_no_more_packets_than_any_other`
is expected to fail. It shows the cause; the failure itself needs `corvale-failover` and 32 cores.

**Cost.** A handshake has a seventh word.
