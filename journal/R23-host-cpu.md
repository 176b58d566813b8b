# R23: with the fixes, 4,000 hosts no longer fit one machine at 20,000 connections a second

**How it showed.** `corvale-failover` passed one of four runs. In the others changes took effect late and packets were dropped, although every host had applied every change
within 3 s. [The figures](../docs/performance.md#what-the-fixes-cost) are beside those of release 0.1.0.

**Cause.** Not traced. Hosts use a fifth more CPU and gateways a quarter more, on a machine that was nearly full before. The first suspect is the [challenge](T3-replay-after-reboot.md)
that follows any 2 s of silence between two agents. Whether such losses also show with CPU to spare is not known.

**Fix.** Open.

**Test.** `corvale-failover`.

**Cost.** None.
