# Keeping the benchmark from being its own bottleneck

On 64 machines of 6 cores, the documented command gave a p99 of 2.9 s and 347,000 violations. Machine 0
had the coordinator, a store member, the busiest outside server and 61 hosts. With the hosts moved off the
control machines by hand, the same workload gave 256 ms and 50.

## What changed

**The control plane has machines of its own** when there are 8 or more: as many as give each of its
processes two cores, which is 5 of those 64. They then used 0.4 to 0.7 cores each. Three would do, but
would add only 4% to the others' room, and a write waits for any stall on them.

**A busy outside server has several addresses.** The busiest takes a sixth of all outbound connections.

| option | why, or why not |
|---|---|
| one address, and each gateway sends it to another thread | a flow that changes gateway would reach a thread without its TIME_WAIT state |
| gateways hash flows over several sockets | exact, but it is product code that only the benchmark needs |
| **several addresses; a VM always calls the same one** | chosen: a VM needs as many NAT ports as before |

The price is that two VMs which wrongly share a public port are seen only if they call the same replica.

**A moved VM is emulated where it runs.** It used to stay on the thread of its first host, so each of its
frames crossed the network once more, and moves are 70% of the timed changes. Now its open connections
travel through the coordinator during its downtime, and it draws its new ones from a stream of its own.
The danger was to lose sight of duplicates, because the two hosts of a move are no longer watched by one
thread. So the marks of the VM's last frames travel with it, and those of later ones follow.

**Hosts are dealt by expected traffic,** to machines and then to threads. Each machine draws the same
200,000 connections to estimate it. The busiest host is a third of a machine's load. With equal numbers
of hosts, machines were expected to get 81 to 133% of the mean.

**The report measures the machines:** stolen time, and plain UDP round trips under the load.

## The runs

`corvale.toml` at 250,000 connections per second on 64 machines of 6 virtual cores, by the documented
command. These are all the runs that we made. The machines share hardware with others, their processors
differ by up to a factor of 2, and their network is a tunnel in user space.

| run | verdict | time to effect, median and p99 | first try | bare round trip, p99 and longest | the report named |
|---|---|---|---|---|---|
| 1, hosts dealt by number | invalid | 57 ms, never | 91.4% | 15.7 s, 37 s | machine 22, in 40 of the 41 slowest changes |
| 2, by load; new machines | **passed** | 37 ms, 104 ms | 99.897% | 38 ms, 225 ms | machine 20, in 22 of 41 |
| 3, the same again | invalid | 37 ms, never | 98.5% | 56 ms, 17 s | machine 15, in 41 of 41 |
| `corvale-faults.toml` | failed | 37 ms, 10 s | 98.8% | 46 ms, 22 s | machine 10, in 70% of the retries |

In run 2 the generator was 6 ms late at p99, and no thread of it used more than 0.21 cores. So it is no
longer the bottleneck. In each of the other runs one machine's network fell seconds behind, with no
Meshgate on that path; in the last two, that machine lost 3 or more of its 6 cores in its worst second.
No run leaked, duplicated, looped or mistranslated a packet, or lost a write.

**A wrong guess.** After run 1 we took machine 22 to have the busiest VMs, and built the dealing by load.
The estimate then gave that machine 104% of the mean. It needed 2.7 cores for what took others about 1.7,
so it was more likely just slow. Run 2 had other machines, and does not show what the dealing is worth.

**What is left.** A machine with hosts sends about 35,000 packets per second, and this network carries
about 50,000. One that loses half its cores therefore falls behind. A quarter of those packets run between
the gateways and the emulated outside, and would go if each gateway's machine played the outside for it.

The fault run is "failed" and not "invalid", because the generator kept up. We did not widen "invalid" to
cover a slow network: Meshgate's own traffic can be what slows it. The report warns, and names the machine.

## 36 machines, at 4c2bdc6

[Five runs in a row](figures-0.2.0.md#4000-hosts-on-many-machines) at 3,500 connections per second for each machine. For the first
time three calm runs and `corvale-faults` all passed, although machines lost up to half their cores. No earlier build was timed beside
them, so they show no gain: the p99 of 152 to 219 ms is worse than the best run on 72 machines, on a network with a longer tail.

- Each machine has 111 hosts, twice as many as before. On 16 of them the launcher chose real-time scheduling, with the hosts on 4 of 8 cores.
  That was made for one large machine, and we have not tried these runs without it.
- Boots are the slowest kind, at 171 to 325 ms.
- The failover run failed, at six times the rate that its target names. One machine's bare round trips had a p99 of 803 ms, and it had a part in 45 of the
  69 slowest changes. The logs show every change applied within 935 ms. We have not shown that the stall explains the lost SYNs.

## 96 machines, at 72539306

**The question.** Does the full load hold now that a slow link no longer sheds? 0.2.0 failed all five runs on 96 machines of 4 cores, with a p99 of 349 and 473 ms in `corvale`.
One machine cannot tell: [its cores are full](full-cores.md) at under half of that load, and it has no link that is slow by itself. We want no violation,
99.99% at the first try, and a p99 within 2.5 times that of a bare round trip, or 5 times in `corvale-failover`.

**The answer** is that it holds, and is too slow: `corvale` passed with a p99 of 161 ms, 6.5 times the bare round trip's, and
`corvale-failover` with 626 ms, 15 times. Each is one run, with seeds 602 and 603. 0.2.0 was not timed beside them, and its machines had a slower network, so the times show no gain.

| workload | time to effect: p50, p99 | a bare round trip: p50, p99 | first try | result |
|---|---|---|---|---|
| `corvale` | 38, 548 | 4.7, 32 | 99.73% | **invalid:** one machine lost up to 2.6 cores to its hypervisor; 92 connections broke, and one was dropped |
| `corvale`, with that machine replaced | 36, 161 | 4.6, 25 | 99.987% | passed, at 305 µs per connection |
| `corvale-failover` | 65, 626 | 5.3, 41 | 99.89% | passed |

- The first run, with seed 601, was invalid, and had a p99 of 548 ms. Machine 46 lost up to 2.6 of its 4 cores, and had a part in 32 of the 41 slowest changes. We replaced it.
- In the second, the median boot took 59 ms, a move 28 and a write 12. That is 13, 6 and 3 median round trips. So the number of steps in a change is the next thing to look at.
- A connection cost 305 µs, against 820 on one machine at a twelfth of the rate.
- No run dropped a packet as `congested`. `corvale-faults` was not run.

## 96 machines, at abf86747

**The question.** A boot now takes fewer round trips between namespaces with slow links. Does that shorten the tail at the full load? And does `corvale-faults` pass there?
No build has passed it at that load.

**The answer** is that no run passed, so neither question has a yes. The seeds were 701 to 704, in the table's order. In each run a machine lost 1.2 to 2 cores to its hypervisor.

| workload | time to effect: p50, p99 | a bare round trip: p50, p99 | first try | result |
|---|---|---|---|---|
| `corvale` | 46, 341 | 4.7, 45 | 99.73% | **invalid;** 194 connections broke, and 127 were dropped |
| `corvale-failover` | 78, 630 | 5.6, 35 | 99.80% | **invalid;** 8 broke |
| `corvale-faults` | 45, 9,067 | 4.7, 40 | 99.73% | **invalid;** 6 broke, and 9 were dropped |
| `corvale` | 37, 178 | 4.6, 35 | 99.85% | **failed:** 82 broke. A connection cost 301 µs |

- These were other machines, with a longer tail: the bare round trip's p99 was 35 to 45 ms, against 25 in the earlier run that passed. We replaced none, and did not run 72539306 beside it. So a regression is not ruled out.
- In the one valid run the median boot took 55 ms, a move 28 and a write 10. That is 12, 6 and 2 median round trips, against 13, 6 and 3. We had expected more from the fewer steps.

## As many small machines as can be had

**The question.** On 96 machines, 44 hosts share each kernel and link. Does `corvale` hold on up to 1,000 machines of one core, with four hosts each?

**The answer** is no, on these machines. A request for 1,000 was refused, and 500 were the most to be had. Thirty had 4 cores, for the control plane and the gateways, and 470 had one.
The build was 46014c22, with `--control-machines 14`, and with `--skip-trial` so that each gateway stayed on a large machine.

| connections a second; seed | time to effect: p50, p99 | a bare round trip: p50, p99, longest | first try | result |
|---|---|---|---|---|
| 250,000; 801 | 4,839, never | 11, 233, 12,323 | 48.0% | **invalid:** the generator was 22 s late at p99. 41,919 connections broke, 2,969,044 were dropped, and 14,999 times a change was late |
| 50,000; 802 | 83, 2,718 | 2.0, 72, 2,361 | 94.8% | **invalid:** it was 59 ms late. 4,166 broke, 106,473 were dropped, and 1,107 times a change was late |

- Neither run leaked, mistranslated, duplicated or looped a packet, or lost a write, and no process crashed. All 4,016 agents started and took their config.
- At the full load 421 of the 470 small machines were over 90% busy, stolen time included. The median one gave the run's own processes 0.21 cores, was busy for 0.68 in all, and lost 0.28 to its hypervisor. The network's tunnels run on the same core.
- At a fifth of the load, three quarters of the retries involved one machine. It had the busiest host alone, and its core was full too.
- **Our mistake:** the busiest hosts need a large machine as the gateways do. The trial might have said so, and we had switched it off. We did not run again, and have not shown that full cores explain every loss.

## `slow`

A lower priority does nothing on an idle machine, and cgroups need root. The launcher stops and wakes the
victims with signals, so that they may run for 2 ms in every 20 at a factor of 10.
