# Overload: what an agent drops, and when

With its links or its cores full, the fleet collapsed and did not recover. Queues were bounded in bytes, so they grew to
seconds. Guests then sent everything several times, config waited behind that for 30 to 60 s, and deleted rules still
admitted packets. One tenant's flood cost its neighbours up to half of their packets.

The figures up to [Too few cores](#too-few-cores) are from single runs on four cores of a busy machine. They show which design is better, and not what
a quiet machine can do.

## Two queueing designs

Both drop a packet that has waited for 100 ms, and shed new connections first.

- **Shedding at the head** (1eddd13) leaves packets in the kernel's queues, and judges each by its timestamp, as CoDel does.
  It copies nothing.
- **Fair queueing** (977fcc0) empties those queues into one for each tenant and port, and serves them by deficit round robin
  on CPU time. The first half millisecond of a turn skips it, so a calm agent never uses it.

`benchmarks/one-host/run.py --parts neighbours --seconds 3` uses Linux guests on TAPs. Each cell is what a bystander lost of 6,000 datagrams,
and its worse p99 in ms, of two paths. Without a flood that is 1 to 3 ms. Here the floods and three agents share the four cores.

| the flood | before | at the head, two runs | fair queueing at 977fcc0 | and devices held back |
|---|---|---|---|---|
| a VM's UDP to the outside | 0, 108 | 572, 107; 145, 107 | 0, 17 | 0, 10 |
| SYNs from the outside | 4,164, 573 | 1,385, 104; 2,776, 127 | 0, 19 | 429, 23 |
| four VMs' UDP to a fifth | 0, 37 | 0, 19; 0, 22 | 344, 71 | 19, 45 |
| TCP with 88-byte segments | 0, 33 | 0, 9; 0, 19 | 0, 14 | 0, 12 |

Fair queueing stays, because one queue can only make everybody wait 100 ms. But at first it lost the third row: it spent most of its time
reading four TAPs, only to drop what it read. A device is now left unread while its port has packets queued.

Delays of 10 ms are the scheduler's here; [later runs](figures-0.2.0.md#one-tenant-against-another) gave each agent its own cores.
Whenever the flood from the outside outran the gateway's reads, the TUN's queue overflowed for everybody (an earlier run lost 980). [A filter in the kernel](#a-flood-from-the-outside) mends that.

Bulk TCP gave 3.0 and 1.7 Gbit/s at 977fcc0 against 4.1 and 2.7 before, alternately, and 2.3 and 1.7 against 2.1 and 3.3 after the last change.
That was noise: on a quiet machine, alternately, 2f11008 gave 6.1, 5.1 and 5.6, and e7a737f gave 5.8, 6.3 and 5.9, although it also encrypts
(`benchmarks/one-host/run.py --parts tap --seconds 2`). A calm fleet of 400 hosts cost 899 and 973 µs a connection at 1eddd13, against 952 and 855, and about 15 KiB more for each agent.
A packet still takes three system calls in each agent (`strace -c`: 3,043 for 500 packets through two agents, against 3,029).

## A full link

On our many machines the underlay is a tunnel in user space with deep buffers, shared by about 60 agents. It ignores
priority marks, so only the senders can keep its queue short.

| a measure of delay | why, or why not |
|---|---|
| one-way delay above its least value, as in LEDBAT | most pairs of 4,000 hosts first meet during the congestion, and take it for their least |
| probes to the gateways | more packets on a full link, and nothing about other paths |
| the relay's TCP round trip | a sample every few hundred ms, on one path |
| **a timestamp and an echo in every packet** | chosen: it needs no base and no common clock, and leaves out the time in both agents |

The 31 bits came from the header itself, which held the tenant's low 24 bits twice. The same round trip bounds a packet's age.

`benchmarks/full-link` offers 1.5 times what each link carries for 30 s, over buffers of a minute. Each row adds to the one before:

| | slowest change | longest bare round trip | broken connections | first try is back after |
|---|---|---|---|---|
| one controller sheds new connections (160 hosts) | 3.3 s | 3.8 s | 1,392 | not in 20 s |
| a shed packet no longer makes its host probe gateways; the outside's SYNs are shed last (50 hosts from here on) | 772 ms | 1.2 s | 104 | 14 s |
| retries go before first tries; copies of a segment in flight are dropped; the outside's SYNs are like any other | 263 ms | 501 ms | 0 | 8 s |
| retries come back four times as slowly | 288 ms | 568 ms | 0 | 2 s |
| lower gains, for links with more delay | 315 ms | 865 ms | 0 | under 5 s |

With only one link shaped (`--full 1`) the run passed too, with a slowest change of 323 ms. The last three rows completed 104 to 108% of the capacity. That counts connections by when they were offered, and some finished after the surge.

**Wrong guesses.** I expected a share of new connections to be all that there is to control. But a guest tries seven
times, so to lose a third of the connections the agents had to shed 85% of the SYNs, and those retries kept the link full
long after the surge. And once the round trip passed 200 ms, established connections sent everything twice, and filled
the link by themselves. Dropping a share of those broke them; dropping only the copies did not.

The delay still swings between nothing and about 450 ms, every few seconds. I did not find gains that remove that.

## Too few cores

`benchmarks/few-cores 1 OUT --scale 0.05` gives 202 agents one core, which carries about 7,000 connections a second. With shared
cores the generator fell 46 s behind first, and the run was invalid.

| surge | design | completed a second, at worst | broken connections | slowest change | first try is back after |
|---|---|---|---|---|---|
| 38,700 for 30 s, from 9,000 | shed a new connection that has waited 10 ms | 2,266 | 4,128 | 821 ms | not in 10 s; 9,000 is too much already |
| 21,500 for 20 s, from 5,000 | and a controller that holds the longest wait at 60 ms | 6,286 | 789 | 552 ms | 7 s |
| the same | the same at 36 ms | about 7,500 | 131 | 323 ms | 6 to 8 s |

The first rule is right for one busy agent, and wrong for many that share a core. Each of those empties its queue whenever it
runs, so a tenth of its packets have always just come, and a tenth of seven tries is too many.

**The last row still missed:** 131 connections had no answer for 3 s, and recovery takes more than 5 s. Most that we looked at, in the
second row, crossed a gateway. It gets no more of the core than a quiet host, and cannot tell a new datagram flow from an old one. Hosts
would have to shed for it.

`workloads/slow-hosts.toml`, at a tenth of its fleet and 5,000 connections a second, passed with a first try of 100%.

## A starved agent, again

The integral controller shed when there was no need. With 520 hosts on two cores and a surge to 19,500 connections a second, it dropped 962,000 packets
and completed 16,000 a second. Its successor dropped 48, and completed them all (one run each, on a busy machine). That one takes its share from a moving average of the waits, as RED does.
It sheds a SYN before the pipeline, and a starved gateway tells the hosts, which shed for it.

Each row changes one thing, in the first command under [Overload](figures-0.2.0.md#overload), with seed 1.

| | completed a second: mean, worst | overdue packets | broken | first try after |
|---|---|---|---|---|
| **as it is** | 10,613; 6,032 | 59,383 | 0 | 99.996% |
| the backlog's rule sheds after 10 ms, as it did, and not 40 | 9,628; 8,020 | 16,813 | 0 | 53%, and never recovers |
| ports that open few connections are spared (7ceb5b9) | 10,200; 7,685 | 101,302 | 0 | 99.952% |
| all waits count 10 ms more | 10,127; 3,681 | 37,887 | 0 | 99.998% |
| the average rises no faster while packets are lost | 11,371; 6,526 | 44,238 | 0, but one `logs_contradicted` | 100% |
| with the second command: as it is | 6,443; 4,724 | 98,422 | 223 | 99.946% |
| the same, but hosts ignore a starved gateway | 6,176; 4,345 | 143,511 | 533 | 99.787% |

**What kept the fleet from recovering** was not the controller, as I had thought, but the older rule for one busy agent. On a shared core a
packet waits 20 or 30 ms whatever is shed, so a rule that stops only under 10 ms never stops.

I hoped that sparing quiet ports would let a new VM's probes through. It did not, and more packets were overdue. The faster rise was meant for 12 connections
that broke in a surge's first 3 s on a busy machine; these runs show no gain from it.

## A stall is no overload

On 72 machines a calm run had 4,040 `congested` drops, on a network with stalls of half a second. We could not tell how many of those were first tries, and
how many were copies of segments whose first try was lost already. `first_tries_shed` now counts them. `benchmarks/full-link --stall 0.5` stops one
of six links every 5 s. Each cell has the first try, and how many of 68,600 were shed.

| | links 50% full | links 70% full |
|---|---|---|
| no shedding | 97.53%; 0 | 28%: it collapses, with round trips of 9.6 s |
| shed after 200 ms above 100 ms | 97.49%; 46 | 91.2%; 2,358 |
| **first tries only if the queue is not draining, or has stood for 1.5 s** | 97.55%; 0 | 91.1%; 1,562 |

So the new rule sheds nothing where the queue drains, but **the gain is small: the stall itself costs nearly all of those first tries.** And at 70% the queue does not
drain, because guests send again what is in it. By arithmetic, one such stall of one machine in 67 delays over 2,000 of Corvale's connections by
200 ms or more, which alone is over 0.01% of a run.

**Three times a link's capacity still fails.** Only the links of the two gateways' machines run away. A host that sheds 99% hears almost nothing from
there, and took that silence for recovery.

| `--load 3` | slowest change | longest bare round trip | broken connections |
|---|---|---|---|
| e7a737f | 51 s | 16.7 s | 566 |
| the answer to a packet that was too old counts as a round trip (cb7b8e8) | 30 s | 9.5 s | 551 |
| the same, with twice the rate and links | 39 s, and 2 packets wrongly allowed | 18.6 s | 597 |
| silence is waited out for six round trips | 16 s | 9.1 s | 556 |
| the last two designs, without connections from the outside (invalid runs) | 19 s; 3.0 s | 5.5 s; 3.1 s | 500; 464 |

The emulated outside shares those links, and no agent can shed its SYNs before they have crossed one. The last row suggests that this is much of what
is left, but not all. We have no run at this load from before the rule for stalls, which may have made its start worse.

## A flood from the outside

Two cores sending UDP outran the gateway's reads, and a bystander lost two thirds of its packets through that gateway.

- **A TUN queue for each group of addresses.** It needs an eBPF program, and so a further privilege. Tenants would still share queues by chance.
- **Drop everything for a flooded address.** That completes the attack.
- **Drop a share of it, in classic BPF.** Chosen, and the only one built. Hosts already install such filters.

The bystander then lost nothing. Its p99 was still 17 ms; we have not found where it waits.

## What testing found

- **Fair queueing broke the replay window.** It reorders one sender's packets by thousands, and 300,000 were dropped as
  replays in 4 s. Packets are now authenticated before they queue.
- **A late packet poisoned the echo.** The simulator showed fresh packets dropped as too old, seconds after a pause, twice.
  A timestamp is now kept for long only if its own round trip was short.
- **A dropped RARP would be a lost proof** that a guest has kept running. So an overdue frame is still observed, and only IP is dropped.

## Shares

The flow table, held packets and hints all use a dynamic threshold: a tenant may hold a multiple of what is still free.
Equal shares would need eviction, and an evicted flow loses its translation. The price is that one tenant alone gets two thirds
of the table. A tenant at its quota also had the whole table swept once a second, while everybody waited. That is now done in parts.
