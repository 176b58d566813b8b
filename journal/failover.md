# Changes while the control plane fails

When half of the relays died or froze under 4,000 hosts, changes took 3.5 and 6.2 s, which breaks promise 1.
The target for the slowest change is 400 ms after a death and 800 ms after a freeze. At 4,000 hosts and 20,000 connections a second,
the [latest run](#at-4000-hosts-again) kept the 3 s, and met the target for five faults of six.
[The relay](../docs/operating/relay.md) and [the store](../docs/operating/store.md#when-the-leader-fails) say what was kept.

## Where the time went

- **Timers.** An agent waited 1.3 s for a frozen relay, and etcd 0.6 to 1.2 s for its leader.
- **Handshakes.** When 400 agents on 4 cores lost their relay, 11 were served in the first 0.6 s, and the last after 1.1 s.
- **The relay's own loop.** With twice its agents, a relay always has something to send. Each turn then made up
  to 1,024 sends, but read 64 streams and took two steps of a handshake. New agents came last in a queue that
  never emptied. I found this by reading the loop, after the first design had made things worse.
- **`ACTIVE`** waited a second for a frozen relay whose hosts had all left.

## The designs

| | how it notices | how it moves |
|---|---|---|
| **short timers** (0f456df, removed in 134734d) | heartbeats every 200 ms, silence after 450; etcd's election after 180 ms | a handshake |
| **calls, by backlog** (f68cd50, replaced in 7cb82fc) | relays call the agents of a peer whose queues have not been empty for 240 ms; supervisors start the election | a standby stream |
| **calls, by revision or starvation** (kept) | the same, but a peer is accused only if it lacks a revision, or says itself that it is kept from its core | a standby stream |

Each figure is one run of `corvale-failover.toml` at 4,000 hosts on a 32-vCPU EPYC whose cores were nearly full.
**None of these runs passed.** The table gives the slowest *apply time*, in ms, from the second before each fault to
5 s after. Time to effect was seconds in all of them, between the faults too: even in the best run the
generator was 3.7 s late.

| | short timers, 8,000/s | kept, 8,000/s | kept, 20,000/s |
|---|---|---|---|
| the store's leader dies | 313 | 245 | 774 |
| a relay dies | 990 | 294 | 1,153 |
| half die | 13,129 | 1,501 | 14,952 |
| the leader freezes | (still catching up) | 808 | (still catching up) |
| a relay freezes | 894 | 539 | 2,679 |
| half freeze | 9,026 | 1,826 | 10,838 |
| reconnections | 29,718 | 10,845 | 32,930 |
| idle fleet (`idle.toml`), cores | 2.02 | 0.86 | |
| idle agent, median PSS, MiB | 2.6 | 2.6 | |

The six faults need about 10,000 reconnections, the returns included. All three runs had two elections, which is
the least possible. At 20,000/s the start (f3537d0) had a slowest apply time of 17.9 s, and calls by backlog 57 s
and over 44 s, with 69,524 and 67,251 reconnections. Those three ran under an earlier, lighter benchmark.

At 400 hosts, 8 relays and 1,000 connections a second on 4 cores, the slowest *time to effect* after the six faults was
209, 105, 144, 417, 219 and 376 ms, in one run that passed. That was calls by backlog, before boots waited for `ACTIVE`.
With the kept design and one of 4 relays at a tenth of its speed, its agents left it in about a second, and came back only
afterwards. The slowest change of each second was then 6 to 113 ms, as in the calm seconds, and 205 ms in the first.

## Why these

**Short timers** cost more than twice the idle budget, and a busy machine keeps tripping them. Their shorter election
caused no needless one here, but a leader that waits for its disk sends no heartbeats. I did not try a slow disk.

**A standby stream cannot be the only way to call an agent.** When half of 8 relays fail, both standbys of one agent
in seven fail too. So calls are datagrams, and more than half of the relays know whom each agent follows. Standbys
are authenticated but not subscribed, which would triple a relay's work for each change.

**etcd cannot move a leadership that does not answer.** Its peer port does take Raft's `ForgetLeader` and `TimeoutNow`. The
first turns out to be a precise second opinion, since a leader that works undoes it within a heartbeat.

**One tenant's bytes.** I considered sending other tenants' updates ahead of a large one. An agent would then hold versions
beyond its revision, which its rollback guard relies on. Instead 256 KiB may be unconfirmed, where 16 MiB could, and an edit of
over 100 KiB waits for the periodic round. Only unit tests show this.

## Wrong guesses

- I took "its queues are never empty" for "it is failing". A busy relay is well, because changes merge. Calling its agents
  away made the next one busy.
- A miniature with 50 agents for each relay met every target, and showed none of this.
- An agent that lost its core while sending probes looked at the clock before its socket, and took every relay for silent.
- With the loop mended, a run without faults on a machine that was far over capacity still had 61,570 reconnections. The limits
  on calls came from that. I did not repeat that run.

## Late changes in the simulator

Three seeds were late because probe replies missed their round of 60 ms, and then waited for the next. A reply now counts as
it comes. The seeds themselves no longer repeat, as every new message shifts the draws; a unit test has the case.
85,000 fresh ordinary seeds had no late change.

## At 4,000 hosts again

After the designs above, some hosts still got nothing for 10 to 15 s when half of the relays failed. That ended when handshakes left the
relay's loop and the launcher stopped starving it ([fan-out](fan-out.md)). Each row is one run at 20,000 connections a second, on either of two
machines. Figures are the slowest time to effect, in ms.

| | leader dies | a relay dies | half die | leader freezes | a relay freezes | half freeze | result |
|---|---|---|---|---|---|---|---|
| with those two changes | 223 | 213 | 4,516 | 581 | 2,282 | 1,728 | failed: refused writes, 1 `applied_late` |
| and the first fix below, and a pace for each agent | 224 | 208 | 430 | 598 | 439 | 638 | passed |
| a window in place of the pace | 284 | 326 | 555 | 520 | 734 | 2,862 | passed |
| neither | 212 | 229 | 1,306 | 598 | 514 | 783 | passed |
| the same, shortened to one fault, under `perf` | | | 2,375 | | | | passed |
| **and the next two fixes** (b3b641c) | 203 | 147 | 255 | 545 | 1,307 | 479 | passed |

1. **A restarted API server took calls while it read the store,** which takes 4 s under load, and then refused them. It now refuses connections
   until it is ready (b85dced).
2. **`ACTIVE` came 2 s after the last host had moved.** At each report from a relay, the API server looked through every agent of every failed relay,
   several times over. It fell ever further behind the reports, until it forgot those relays after 3 s. It now remembers that it has passed one over (5e40f34).
   I first suspected a host that had not moved; the agents' logs showed that all had, within 423 ms.
3. **Lists of objects took about 40% of the surviving relays' time.** Only a relay that has just started needs them, so a hello on a standby
   stream has none (f82830e).
4. **The 1,307 ms were one agent that nobody called.** All four relays that knew whom it followed had restarted. It had told them again, but a relay
   ignored that until some agent had listed its peers. It no longer does (0519e09). A unit test shows this; I have no full run of it.

The one `applied_late` was a new rule whose probes never passed, shortly after the refused writes. No host's log was over 1.4 s late in that run.
I did not find the cause, and it did not come again.

## From the election to the hosts

After a leader had frozen, the slowest change was saved at 334 ms and took effect at 498. Three waits lay between. A relay probed for a new leader only once its own read had waited 150 ms.
It then paused for 20 ms. And etcd serves a watch that starts in the past only at a tick of 100 ms. They are now 50, 0 and 20 ms, changed together.
The same change was then saved at 369 ms and took effect at 426. Each is one run at half scale, at 10,000 connections a second.

**The p99 did not fall** (298 ms before, and 323 after in a run of 62 s), and no work on this path takes it to 150. A hundredth of that run's changes is 43 to 48.
Of those, 34 to 41 were calls to the frozen API server, which the benchmark's load balancer leaves after 0.8 to 1 s. So the p99 is nearly the slowest of the other changes,
and a frozen leader alone is given 275 ms. To reach 150, a leader and a relay would have to be given up after about 80 ms, which sound virtual machines often stall for.

## Agents that nobody called

In some runs of `corvale-failover`, `ACTIVE` came 1.5 to 1.9 s after a relay's freeze. We took that for a regression since 4a3eb7b8. **It was none.**
These runs alternated on one 32-core machine, with 4,000 hosts and 20,000 connections a second. Times are in ms. The later build also logged whom its API servers waited for.

| | 4a3eb7b8 | cf8b3dca |
|---|---|---|
| p99 time to effect, on seeds 8101 to 8103 | 376, 766, 341 | 354 (**failed**), 1,107, 373 |
| the slowest change after a relay froze | 1,310, 410, 239 | 2,444, 1,545, 240 |
| agents that left it only when it had been silent | 0, 0, 0 | 0, 5, 0 |
| the slowest change after half froze | 554, 1,584, 326 | 348, 1,474, 310 |
| agents that left those only then | 0, 21, 0 | 0, 80, 0 |

An API server waits for a frozen relay until its last agent is elsewhere. So one agent that gets no call holds up every boot for 1.3 s and more. The code gave two ways to that.

1. **It had just arrived.** An agent told the other relays of a move only after 0.4 to 1 s, to spare them during a crowd's arrival. The workload freezes a relay while agents
   still go home after the fault before. An agent now probes as soon as it is served. That is the same number of probes.
   With 400 hosts, 4 relays and a second freeze 7 s after the first had ended, the slowest change fell from 1,016, 1,306 and 253 ms to 235, 289 and 293.
2. **It had followed two calls in 30 s.** In the run with 80, 1,678 agents had been called from sound relays, 3 s after half of the relays had restarted on the same cores.
   We kept that limit, because it is what stops a full machine from passing agents around. [K61](bugs/0.3.0/K61-third-frozen-relay.md) has since lifted it for a relay that is frozen.

The first seed's slow changes were lost probes, not late config. For 5 s a connection's set-up had a p99 of 3 to 6 s in the later build, and 0.2 to 0.4 s in the earlier. We did not keep that run's violations or drops.

**Wrong guess: the relay's return.** The slowest boots seemed to be due just before it woke. But a report's details count from the start of the warm-up, which lasts as long as the freeze.

## What is left

While a fleet is being loaded, relays sometimes
fall 240 ms apart, and agents move although nothing has failed.

`cargo bench -p meshgate-cli --bench subscribers` times a rule edit with up to 40,000 subscribers. [Its figures](figures-0.2.0.md#40000-subscribers) came later,
once the subscribers were divided among several processes.
