# What the benchmark adds to a change, and how it deals the load

[The table](../workloads/TIME.md) put the benchmark itself under suspicion. On 93 machines the median boot read `ACTIVE` after 161 ms, and at 1,000 changes a second its calls
filled the benchmark's own 1,024 places. A measure that adds delay hides gains, and one that is the bottleneck blames the product.

## Reading `ACTIVE`

It paused for 3 ms, or an eighth of the time so far, before every read, the first too. A read then took 14 ms. So a port that was `ACTIVE` at 140 ms could wait 18 ms for the next read, on top of the one under way.

| option | why, or why not |
|---|---|
| a read every millisecond, overlapping | 14 times the reads, each of which asks the store's leader. The measure would slow what it measures |
| credit the time at which the winning read left | less strict: a user has to wait for the answer too |
| have the API server say when the port turned | written by the thing under test, and no user would see it |
| **the first read at once; then one at a time, each a millisecond or a twentieth of the time so far after the previous one left** | chosen. The answer's arrival still counts, and the probes that must work once a port is `ACTIVE` now leave sooner, which is stricter |

On 108 machines the pause before the winning read was then 0 at the median and 36 ms at p99. What is left is the read before it: 20 and 57 ms with that pause.

**On one machine it showed no gain.** There a boot's probes come last, and the noise was larger than 3 ms. Three pairs of runs on four shared cores, 40 hosts and 15 boots a second gave:

| | the median boot, ms | the API servers' cores |
|---|---|---|
| 0.4.0 | 21, 29, 15 | 0.21, 0.27, 0.19 |
| with the new reads and the stamps | 31, 22, 18 | 0.32, 0.29, 0.24 |

So it may cost the API servers a quarter more at that rate, though in two of the pairs the hosts' cores rose as much, and reads do not touch those. Untimed boots keep their pause of 30 ms.

## The probes' pace

**A wrong first figure.** The table first gave the pace at the moment of the effect as what probing adds: 16 ms at the median on 108 machines, and 756 at p99. That looked like a tenth of a change.
But most of a slow probe's time is its way there and back, and if the first probe is answered, no pause was added at all. Each prober now records the real gap before the probe that worked.
The table takes each gap off, finds the latest again, and shows that beside the measured time. Between four loopback machines it was 2.0 ms of 29 at the median, and 3.7 at p99.

A new VM's own first probe is always lost: it is due when the VM starts, and the VM may send only once its host has echoed its attachment. Probing again at that echo would save
one pause at most, which the table already takes off, so it was not built.

The pace itself was left alone. More probes lengthen the queues that they wait in, and earlier runs would no longer compare.

## Places and threads

- **8,192 places each for reads and writes were a mistake.** They were meant to let a server's own queue fill first. But each call takes a connection, and when 20,000 ports came on 85 machines, 4,233 writes of one second ended as unknown,
  and the slowest 1% of the writes spent 8.4 s outside the server. The coordinator's pings stayed under 115 ms, so its machine was running. It seems to have run out of files: one reading of `/proc/stat` came back empty, which showed as 73 stolen cores.
- Writes now have 2,048 places and reads 512. One tenant gets half of the former, and the polls of untimed boots a quarter of the latter, so neither a storm nor its polls keep a small tenant or a timed read waiting.
  This has not been run on many machines. HTTP/2 would need far fewer connections, but a server moves a whole connection to its slow threads for one busy project, which would change what small tenants measure.
- The guests' threads were counted from the traffic alone, which gave `corvale-churn` at 2,000 connections a second one thread where it needs six. A timed boot sends about 200 probes, so a timed change now counts as 180 connections.
  The greater of the two figures is used and not their sum, so that `corvale` at 20,000 a second keeps its seven threads.
- Admins are exempt from rates, so no run had met them. `churn.caller = "member"` does. Each project has connections of its own, since a server moves a busy project's connections to slower threads.

## Machines of unequal speed

On 108 machines that were sold as equal, one with 54 hosts used 3.0 cores and was full, and another lost 1.8 of its 4 to the hypervisor. Between them they were behind 29 of the 41 slowest changes.
The trial did not help: it asks whether bare packets arrive in time, and refuses the run if any machine is still late in the fourth round, as one of a hundred noisy ones is likely to be.

| option | why, or why not |
|---|---|
| a score from a loop that burns CPU | those machines lost 1% of their time under such a loop, and 14% under packets. It would miss what matters |
| move hosts during the run | a host cannot change its address |
| **the cores, busy or stolen, that one rate of bare packets takes on each** | chosen, as `--deal-by-cost`. It has the processor's speed, the network's software and the hypervisor in one number |

With four "machines" on a core each and a busy loop on one, the shares were 1.00, 0.95, 1.00 and 0.20. When other programs filled all four cores, they were all 1.00.
It cannot foresee a neighbour that wakes later, and it does not move the control plane. **What it gains is not the product's,** so compare two builds with the same dealing.

## Clocks

Each machine took the quickest of 32 pings, sent back to back while a hundred others did the same. That left the clocks 10 to 18 ms apart at worst, which is as long as several phases.
Every ping bounds the difference from both sides, so the quickest way there and the quickest way back can come from different pings. They are now spaced, and go on for up to 1.5 s.
**That did not help the worst machine:** two runs on 85 and 90 machines still gave 10 and 14 ms. The figure includes how far a clock has drifted by the end, and which of the two it is was not traced. The table now has each machine's.
A smaller error would also make `out_of_order` and `logs_contradicted` stricter.
