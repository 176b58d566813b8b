# Where the main job's time goes on many machines

## The question

At 250,000 new connections a second, what does a change wait for, and how far is each kind from its limit? And do the changes that follow from that answer
make `corvale` pass there? One machine cannot tell. [Its cores are full](full-cores.md) at under half of that load, its round trips cost nothing, and none of its parts stalls alone.

The smallest cluster that carries the load has about 90 virtual machines of 4 cores, because each passes about 50,000 packets a second.

## The answer

**With twice the machines and their packets in bundles, the full load had no violation in three runs, and one of them passed.** A change took 2.2 times its limit. [The last section](#three-more-questions-for-many-machines) has those runs.

Before that, on about 100 machines, no run at 250,000 a second passed, and the sections up to there are about those runs. The waits for strangers were gone, and the typical change was two to three times its limit on the better machines, where it had been four to five.
The machines' links stood in the way: in every such run at least one machine lost half of its cores, and its bare packets then queued for 14 s or more. At 100,000 a second the same machines passed.

## Every run

All have 4,000 hosts and 16 gateways, and each is one run. The machines' network is a tunnel in user space, their processors differ by a factor of 2, and each cluster had other machines.
Times are p50 and p99 in ms. A run's name leads to its whole table. [The limit](the-limit.md) is counted for each change from bare round trips in the same run, so a jammed link raises it too.

| run | build | machines × cores | time to effect | the limit | first try | broken; failed | longest bare round trip | verdict |
|---|---|---|---|---|---|---|---|---|
| [before 1](runs/0.5.0/before-1.md) | 0.4.0 | 96 × 4 | 173; 19,404 | 36; 491 | 94.9% | 3,171; 91,148 | 2.7 s | invalid |
| [before 2](runs/0.5.0/before-2.md) | 0.4.0 | 108 × 4 | 160; 3,639 | 36; 402 | 92.5% | 1,275; 14,851 | 2.3 s | invalid |
| the same for 42 s, with idle cores kept spinning | 0.4.0 | 108 × 4 | 270; 4,982 | 41; 132 | 88.4% | 3,672; 55,769 | 1.1 s | invalid |
| [halfway](runs/0.5.0/halfway.md) | 0ad0f511 | 14 × 4, 76 × 8 | 37; never | 16; 8,858 | 98.6% | 3,591; 203,429 | 20 s | failed |
| [after 1](runs/0.5.0/after-1.md) | a4a2c2cb | 14 × 4, 78 × 8 | 64; never | 29; 1,648 | 95.3% | 10,368; 543,866 | 25 s | failed |
| [after 2](runs/0.5.0/after-2.md) | a4a2c2cb | 14 × 4, 102 × 8 | 78; 23,952 | 27; 1,919 | 94.4% | 4,515; 287,788 | 15 s | failed |
| [after 3](runs/0.5.0/after-3.md) | a4a2c2cb | 14 × 4, 86 × 8 | 319; never | 46; 22,642 | 83.2% | 22,721; 1,646,137 | 41 s | failed |
| [its machines and seed](runs/0.5.0/old-beside-after-3.md) | 0.4.0 | the same | 364; never | 40; 34,172 | 81.4% | 28,989; 2,121,835 | 57 s | failed |
| [100,000 a second](runs/0.5.0/after-100000.md) | a4a2c2cb | the same | 23; 214 | 9.6; 89 | 99.82% | 0; 0 | 0.5 s | **passed** |

No run leaked, wrongly allowed, mistranslated, looped or duplicated a packet, or lost a write. From the second run on, each control process had a machine of its own. The worst machines were left out before each run but "halfway" and "after 1",
which dealt the load by each machine's cost. The runs of 0.4.0 had the new benchmark and its timing stamps.

**Only one pair shares its machines, and both of its runs collapsed.** So the table does not show how much of the gain from "before" to "halfway" is the product's, and how much is the larger machines'. The phases below do show which waits have gone.

**A mistake.** The build of the optimised agent failed unseen, so every run of a4a2c2cb had the plain `release` agent. Its hosts used 134 cores where 0.4.0's used 111.

## The phases

The typical change, in ms since it was due.

| | before 2 | halfway | after 1 |
|---|---|---|---|
| a bare round trip: control plane; fleet | 2.9; 9.7 | 1.6; 5.9 | 2.1; 12 |
| a write in the store; a read in the store | 9.7; 13 | 5.6; 3.4 | 6.7; 3.9 |
| a write's p99 in the server's queue | 51 | 2.7 | 2.1 |
| **a boot:** the store answers | 17 | 10 | 11 |
| its own host applies it | 34 | 16 | 18 |
| `ACTIVE` is read; its p99 | **275; 1,029** | 32; 79 | 38; 109 |
| the last probe between VMs | 166 | 46 | 69 |
| in effect; the limit | 377; 51 | 50; 21 | 79; 37 |
| boots in which `ACTIVE` came last | 58% | 6% | 1% |
| **a move:** in effect; the limit | 100; 29 | 29; 14 | 52; 25 |
| **an edit on most hosts:** half of the relays have it; the last | 15; 35 | 12; 15 | 11; 14 |
| half of the hosts; 90%; the last | 31; 67; **405** | 24; 32; 68 | 27; 39; 117 |
| in effect; the limit | 421; 65 | 69; 20 | 140; 46 |

| % of the cores' time on machines with hosts | Meshgate computes | it sends | the benchmark | the tunnel, and others | stolen | disk | idle |
|---|---|---|---|---|---|---|---|
| before 2 | 15 | 12 | 7 | 29 | 14 | 0 | 23 |
| halfway | 9 | 8 | 6 | 18 | 12 | 0 | 47 |
| after 1 | 16 | 10 | 6 | 18 | 10 | 0 | 40 |

**Why the last were last.** In "halfway", 38 of the slowest 41 changes ended at one machine, and so did all but one of the broken connections that were located. In "after 1", three machines had 10,127 of 10,278.
Their queues were nearly all on the way in, while half of their cores were idle or stolen. The benchmark finds a violation whose bare packets passed in every run: 1, 151, 31 and 34 broken connections. Those were not traced. The five examples of "after 1" each have an end on a jammed machine, and the one of "halfway" has none.

## What stands in the way of each target

| target | now | in the way |
|---|---|---|
| Three runs pass, with 99.99% at the first try | none passes | A machine with hosts receives 20,000 to 30,000 datagrams a second, at seven for a connection, and one that loses half its cores cannot take them. Which machines those are changes from run to run. Agents [now shed for such a link](stalls.md), but only once a queue of 1 s stands, and open connections break by then. Fewer datagrams would help most: several packets in one, and an outside that is emulated beside each gateway. |
| Each kind within twice its limit | 1.7 to 4.1 at p50, and 2.0 to 6.0 at p99, in the run that passed | An edit spends 60 to 78% of its time between 90% of the hosts and the last, which is on a machine whose cores are stolen. A boot spends two thirds on its first packets, after its host has it. |
| A p99 of 250 ms | 214 for all kinds at 100,000 a second; boots 260, rules 341 | the same |
| A short stall moves nobody in crowds | 900 to 2,700 moves a run | [Moves were made cheap and not rare](stalling-relays.md): they needed 3 to 57 handshakes. 0.4.0 had 1, 5,822, 1,589 and 0. |

## One machine

Three pairs of runs at 20,000 a second (0.4.0 and then f4843987: p99 143, 73, 58 and 99, 61, 60 ms; CPU 1,124, 1,020, 986 and 1,051, 979, 942 µs) show no gain in time beyond the noise, and 4 to 6% less CPU. The target of 600 µs had no attempt, and 50,000 a second was not run.
One run had 998 moves between relays with no fault, where 0.4.0 had none. With 18 quiet cores, a stall of 592 ms gave 672 ms of silence, and nothing failed. On four busy cores the same script broke 670 and 3,012 connections.

A later look for those 400 µs found nothing to remove. With 120 hosts at 7 connections a second each and the plain `release` agent, the kernel's switching and waking led the agents' profile with 22%. No function of ours had more than 2.4%.
The gateways' probes of hosts are [5% of the packets](switch.md#where-the-packets-come-from). Nothing was changed, and the full fleet was not run again.

**The agent's profile was void in those runs.** A new version changes every symbol, so it was recorded again. But that build had other Cargo settings, which change the symbols too. The committed one is a third, from a plain checkout, and has not been timed.

## 1,000 changes a second

`corvale-churn` for 42 s at 25,000 connections a second, with its burst of 20,000 ports. Both runs failed.

| | [halfway](runs/0.5.0/halfway-churn.md) | [after](runs/0.5.0/after-churn.md) |
|---|---|---|
| writes saved; refused; unknown | 83,628; 60,300; 7,481 | 99,501; 4,207; 0 |
| a write: p50; p99 | 229; 8,749 | 82; 5,267 |
| violations | 1,018 | 0 |
| a small tenant's change: p50 | 115 | 118 |

The first run's coordinator probably ran out of files, so its burst is no measure of the product. In the second, the steady load held: ten seconds in, a change took 121 ms, and 253 at p99. The burst is what fails: its writes are refused with 429.
Relays then use 0.7 of a core each, and hosts 91 cores for changes and probes. The limit is 56 ms there, because the relays' own links are busy.

## Wrong guesses

- **That stolen time was the price of waking a sleeping core.** A pure CPU load on all machines lost 1%, and the benchmark 14%. But keeping every core spinning made all worse, and the loss stayed. It seemed to follow the rate of packets, but [did not fall with them](switch.md#on-many-machines).
- **That a short CPU test picks the good machines.** The worst two of the first run had passed it. Nor did one run pick them for the next: after the 16 worst were left out, others jammed.
- **That 8 cores would absorb a stall.** They ended the full cores, and let each machine be given more packets than its tunnel carries.

## Three more questions for many machines

One machine cannot carry 4,000 hosts at these rates, nor give the control plane real round trips.

1. Does the full load hold once [the machines' links carry bundles](switch.md)?
2. Is the burst of `corvale-churn` taken without a refusal, now that [a tenant's writes](writes.md) and the relays' rounds cost less? And `region`?
3. What does a lost zone cost the others, and how many false alarms do quick detectors give on machines that lose cores?

Two clusters were used, with 4 cores for each control process and 8 for the rest. The first had 93 machines, and ran a47efcfa with the plain agent. The second had 156, and ran ed1dff4e with the agent of `make build`, whose profile predates the cache and the floor.
After each run on the second, the two to six machines that had lost the most cores were left out. Each row is one run, with p50 and p99 in ms. **Builds and clusters changed together, so no gain below belongs to one change.**

### The full load

| run | machines | time to effect | the limit | ratio | first try | the worst judged tenant's | violations | verdict |
|---|---|---|---|---|---|---|---|---|
| [switch 1](runs/0.5.0/switch-1.md) | 92 | 67; 2,296 | 29; 443 | 2.3; 5.2 | 96.4% | 30% | 27,748 | invalid |
| [switch 2](runs/0.5.0/switch-2.md) | 84 | 101; 1,187 | 38; 212 | 2.6; 5.6 | 97.9% | 73% | 6,630 | failed |
| [switch 3](runs/0.5.0/switch-3.md) | 155 | 51; 304 | 22; 135 | 2.3; 2.2 | 99.66% | 89.2% | 0 | failed |
| [switch 4](runs/0.5.0/switch-4.md) | 149 | 49; 235 | 22; 111 | 2.2; 2.1 | 99.77% | at least 95% | 0 | **passed** |
| [switch 5](runs/0.5.0/switch-5.md) | 147 | 48; 389 | 21; 148 | 2.2; 2.6 | 99.68% | 94.85% | 0 | failed |

A tenant's first try must be 95%, which is all that runs 3 and 5 missed. The switch adds about 5 ms to a packet, and so raises the limit too. No run without it was made on this many machines.

| typical change in the run that passed, ms | the store answers | half of its hosts | 90% | the last | in effect | the limit |
|---|---|---|---|---|---|---|
| a boot, whose one host is its own | 9.5 | | | 12 | 59 | 27 |
| an edit on most hosts | 11 | 20 | 28 | **91** | 93 | 35 |

The hosts' machines spent 5% of their cores' time computing for Meshgate, 4% sending, 9% in the benchmark and 9% in the tunnel and other programs. 13% was stolen, and 60% idle.

| target | now | in the way |
|---|---|---|
| three runs pass, at 99.99% first try | one of three, at 99.7% | In each run one machine lost 6 of its 8 cores for a second. It had a part in 22 to 46% of the retried connections. |
| each kind within twice its limit | 1.5 to 2.6 at p50, and 2.0 to 5.5 at p99 | An edit spends two thirds of its time between 90% of the hosts and the last. A boot is at its host after 12 ms, and its first packets take the other 47, through the switch. |
| a p99 of 250 ms for each kind | boots 235, moves 211, rules 438 | the same last host |
| a short stall moves nobody in crowds | 1,600 to 3,600 moves a run, and no election | Relays' machines lose cores too, and a first stall of 50 ms moves a relay's agents by design. |

### 1,000 changes a second

`corvale-churn` for 42 s at 25,000 connections a second, without the switch.

| run | machines | all changes | small tenants | the largest tenant | writes refused | violations | verdict |
|---|---|---|---|---|---|---|---|
| [churn 2](runs/0.5.0/churn-2.md) | 92 | 275; 4,519 | 64; 210 | 1,067; 4,785 | 276 | 797 | failed |
| [churn 3](runs/0.5.0/churn-3.md) | 155 | 121; 2,536 | 69; 159 | 449; 2,566 | 194 | 0 | **passed** |

In a typical second before the burst, the median change of the second run took 62 ms, and the slowest of its 100 took 185. One second of 24 had a change over 250 ms, at 533. The run had one election without a fault.
**The burst misses its second.** Its queue grows to a median of 1.5 s, and is gone within two seconds of its end. The two API servers then use 4 cores, and one machine with 4 cores has a part in all 43 of the slowest changes. [Bursts](bursts.md) has what a write costs there.

**`region` gave no result.** It was tried on 151 machines, for 25 s, without its burst and at 25,000 connections a second. It had not ended after 255 s, when the cluster's budget did. Its log was copied only at the end, and so was lost: it is not known where it stood.

### A lost zone

`corvale-zones` at 50,000 connections a second. The workload [was made easier](zones.md) between the runs: a lost zone's VMs open no connection, and no address moves between tenants.

| run | machines | the slowest change after a freeze; a death | changes that need only live hosts | writes refused | broken; failed | verdict |
|---|---|---|---|---|---|---|
| [zones 1](runs/0.5.0/zones-1.md) | 93 | 11,836; never | 338; never | 1,332 | 5,997; 39,988 | failed |
| [zones 2](runs/0.5.0/zones-2.md) | 150 | 3,036; 3,234 | 59; 707 | 0 | 4; 119 | failed |

**The target of 300 ms is missed by ten times.** The slowest are moves of floating IPs, at just over 3 s, which fits a wait for the lost zone's gateways. That was not traced. The six printed violations all began in the ten seconds after the zone came back, and bare packets took up to 2 s in that run.

## Four questions for many machines

Each needs more cores than one machine has, or real round trips between the control processes.

1. Does `region` finish, now that its hosts start after its objects are loaded, and where does its time go?
2. Do the full load and the churn still hold with the new queues, and does a short stall of a relay still move crowds?
3. What does a lost zone cost the others now?
4. After a power cut, how soon do 90,000 VMs talk again, with all store members and with one dead?

The first two clusters had 110 and 126 machines: six of 8 cores for the coordinator, the store and the API servers, 24 of **3 cores** for relays, and 8 cores for the rest. The agents were the plain ones. Each row is one run, and no machine was left out.
Three cores were too few. The tunnel takes one, and in `corvale-churn` bare packets to the relays' machines took 51 to 115 ms at p99.

| run | commit | connections a second | time to effect | the limit | violations | verdict |
|---|---|---|---|---|---|---|
| [region 1](runs/0.5.0/region-1.md) | 08efa5e7 | 25,000 | never | 90; 13,770 | 917,000 | failed |
| [region 2](runs/0.5.0/region-2.md), with the switch | 0ae8c5fd | 25,000 | 419; 4,347 | 51; 133 | 1.65 million late, 248 broken, 72 failed, **4 wrongly allowed** | failed |
| [churn 4](runs/0.5.0/churn-4.md) | 0ae8c5fd | 25,000 | 124; 1,545 | 26; 104 | 0 | **passed** |
| [zones 3](runs/0.5.0/zones-3.md), with the switch | 0ae8c5fd | 50,000 | 44; 406 | | 4 broken, 99 failed | failed |
| [power 1](runs/0.5.0/power-1.md), with the switch | 0ae8c5fd | 25,000 | 32; 100 while calm | | 0 | **passed** |

### Region

The runs lasted 28 s, with the burst from second 16. The first [jammed its gateways](asking-in-turns.md) before it began. In the second, that was over before the warm-up ended, but it still cost 121 connections.
Until the burst, a second's median change took 75 to 120 ms, and its slowest 320 to 970. So **the steady state misses its 250 ms.** In the burst the median rose to 1.7 s, and the last hosts fell 6 s behind.
The four packets that were wrongly allowed came then. They were probes of deleted rules, and were not traced further.

| an edit on most hosts, ms | the store answers | half of the hosts | 90% | the last |
|---|---|---|---|---|
| `corvale-churn`: p50; p99 | 30; 141 | 67; 204 | 118; 602 | 255; 2,803 |
| `region` | 30; 454 | 76; 531 | 168; 1,602 | 575; 5,578 |

**What stands in the way is the slowest relay.** In `region`, half of the relays had sent an edit after 67 ms, and the last after 1,856. Agents changed their streams 70,000 times, or six times each, and 22,000 times in `corvale-churn`.
Hosts' machines were 46% idle, and relays used 0.6 of a core each. Whether the moves shortened the tail or made it is not known: no run was made without them, and their reasons were not kept.

The burst of `corvale-churn` now has no refusal, and a write takes 174 ms at p99. Its changes still take up to 2.8 s, where the target is 1 s.

### A lost zone, again

The workload moves floating IPs again. The loss itself now meets its 300 ms: the slowest change took 227 ms after the death. After the freeze it took 165, without the 30 calls that met the frozen API server, and **991 with them.**

The run fails when the dead zone returns with empty disks. Its 26,000 VMs each need a new term from the store, which grants about 3,500 a second. The printed failures all began in that first second, and a guest gives up after its try at 6.2 s.
The four broken connections came as the last terms did, while gateways dropped 840,000 packets as overdue. Bare packets passed throughout.

### A power cut

| seconds from the start of the processes | the API answers | the first VM talks | the median | the last | target |
|---|---|---|---|---|---|
| every machine returns | 8.4 | 8.5 | 14.9 | 18.4 | 10: **missed** |
| one store member stays dead | when it returns | 9.8 | 19.4 | 23.3 | 30: met |

Two stretches stand in the way. The store serves after about 5 s, and relays need 3 more to read it. Then hosts join for 10 s, in which each of the eight relays uses one full core. They made 110,000 handshakes in the run's three starts, and 48,000 would have done.

### The full load and the churn, with room for the relays

A third cluster ran 3223d004, with the plain agent. It had 14 machines of **6 cores** for the control plane, and 138 of 8. The six machines with the slowest bare packets were left out after the first run, and two more after the second.
The runs of `corvale` had new seeds and `--switch 12000`.

| run | machines | time to effect | the limit | ratio | first try | false moves | violations | verdict |
|---|---|---|---|---|---|---|---|---|
| [full 1](runs/0.5.0/full-1.md) | 152 | 50; 215 | 21; 80 | 2.4; 2.7 | 99.77% | 231 | 5 broken, 69 failed | **failed** |
| [full 2](runs/0.5.0/full-2.md) | 146 | 48; 181 | 21; 73 | 2.2; 2.5 | 99.987% | 0 | 0 | passed |
| [full 3](runs/0.5.0/full-3.md) | 144 | 50; 139 | 21; 57 | 2.3; 2.4 | 99.947% | 441 | 0 | passed |
| [churn 5](runs/0.5.0/churn-5.md), without the switch | 144 | 79; 220 | 21; 36 | 3.8; 6.0 | 100% | 0 | 0 | passed |

A connection took 656 to 661 µs of CPU. **The builds and the machines changed together,** so none of this is one change's gain. These machines lost 4% of their time to the hypervisor, where the earlier ones had lost 13%.

**`corvale-churn` meets its targets in this one run, burst included.** The slowest of all timed changes took 341 ms, and the small tenants' 66. No write was refused, and all was as before a second after the burst.
So the tail of churn 4 probably came from its relays' small machines, and that of `region` may too. `region` was not run again, for lack of budget.

| typical change in full 2, ms | the store answers | half of its hosts | 90% | the last | in effect | the limit |
|---|---|---|---|---|---|---|
| a boot, whose one host is its own | 10 | | | 13 | 58 | 27 |
| an edit on most hosts | 11 | 21 | 29 | **80** | 85 | 26 |

There the hosts' machines spent 10% of their cores' time computing for Meshgate, 5% sending, 10% in the benchmark and 11% in the tunnel and other programs. 59% was idle.

| target | now | in the way |
|---|---|---|
| three runs pass, at 99.99% first try | two of three, at 99.95 and 99.987% | **The failure is Meshgate's, since bare packets passed.** All its printed violations were of one very busy VM, whose move took 1.5 s. Its held packets overflowed, and FINs were never answered. That was not traced further. |
| each kind within twice its limit | 1.3 to 3.0 at p50, and 1.4 to 5.4 at p99 | An edit still spends 60% of its time between 90% of the hosts and the last, on a machine that has lost half of its cores. The pause between probes adds 8 ms to a typical change, without which the ratio is 1.9. |
| a p99 of 250 ms for each kind | met in the runs that passed, but for the slowest route of one, at 282 | |

To reproduce that move, 40 VMs moved five times a second, while one opened 4,000 connections a second. Two pairs of runs on a busy machine gave a slowest move of 602 and 487 ms for 777e8ba8, and 725 and 624 for 3223d004.
First tries fell from 96.6 and 97.4% to 94.1 and 95.5%. So **the new build may be worse at moving a busy VM.** One of its runs also lost 2,569 connections while the standing ones were being opened.
That guess was not borne out: [the move was bound by round trips](busy-move.md).

## Release 0.5.0 on many machines

One machine cannot carry these loads, so four questions are left for many.

1. Do three runs of the full load pass, now that a busy VM's move has been mended, and with the agent that is shipped?
2. Does `corvale-churn` meet its targets again, at its full length?
3. Does a lost zone return without a violation, and how long does a power cut last?
4. Was `region` late only because its relays' machines were too small?

The cluster had 30 machines of 6 cores and 128 of 8, and ran 3c011450 with the agent of `make build`. These are all of its runs, in order. After the first, the ten machines with the slowest bare packets were left out, then three more, and then four.
`corvale` had `--switch 12000`, and the last four rows 2000, where earlier runs of those had 4000. The hypervisors took 10% of the cores' time, against 4% on the cluster before.

| run | machines | time to effect | the limit | ratio | first try | violations | verdict |
|---|---|---|---|---|---|---|---|
| [full load 1](runs/0.5.0/release-1.md) | 158 | 61; 2,360 | 27; 460 | 2.3; 5.1 | 95.89% | 295 broken, 52,316 failed, 4 late | **invalid** |
| [2](runs/0.5.0/release-2.md) | 148 | 53; 290 | 23; 131 | 2.3; 2.2 | 99.45% | 1,753 failed | **failed** |
| [3](runs/0.5.0/release-3.md) | 145 | 55; 233 | 24; 95 | 2.3; 2.4 | 99.92% | 0 | passed |
| [4](runs/0.5.0/release-4.md) | 141 | 48; 207 | 22; 89 | 2.1; 2.3 | 99.81% | 0 | **failed:** one tenant's first try was 92% |
| [churn](runs/0.5.0/release-churn.md), 25,000 a second | 141 | 91; 475 | 35; 74 | 2.6; 6.4 | 99.99% | 0 | passed |
| [zones](runs/0.5.0/release-zones.md), 50,000 | 141 | 60; 812 | 13; 41 | 4.6; 20 | 98.99% | 2,415 failed | **failed** |
| [region](runs/0.5.0/release-region.md), 25,000, for 28 s | 141 | 920; 4,715 | 38; 118 | 24; 40 | 99.58% | 0 | **failed:** 1,313 writes refused |
| [power](runs/0.5.0/release-power.md), 25,000, for 75 s | 141 | | | | 99.96% | 0 | passed |
| [zones with the servers of a2d41ff2](runs/0.5.0/release-zones-old-servers.md) | 141 | 61; 4,456 | 15; 44 | 4.1; 101 | 98.37% | 20,841 failed | **failed** |

| typical change in run 3, ms | the store answers | half of its hosts | 90% | the last | in effect | the limit |
|---|---|---|---|---|---|---|
| a boot, whose one host is its own | 15 | | | 19 | 71 | 30 |
| an edit on most hosts | 13 | 24 | 33 | **90** | 90 | 32 |

There the hosts' machines spent 6% of their cores' time computing for Meshgate, 5% sending, 10% in the benchmark and 11% in the tunnel and other programs. 10% was stolen, none went to disks, and 58% was idle.
All of the slowest 41 changes ended on a machine whose cores were being stolen.

| target | now | in the way |
|---|---|---|
| three runs pass, at 99.99% first try | **one of four,** which is worse than 3223d004's two of three | In each failed run one machine lost 6 of its cores, and its bare round trips took 0.3 to 1.3 s. Every located violation had an end on a machine whose bare packets failed too. [The busy VM's move](busy-move.md) did not fail again, though the seeds were new and may have had none. No run of the older build shared these machines. |
| each kind within twice its limit, and a p99 of 250 ms | 1.4 to 2.9 at p50 and 2.3 to 4.1 at p99 in run 3, whose boots had a p99 of 271 | An edit spends 63% of its time between 90% of the hosts and the last. A boot spends 72% on its first packets, through the switch. |
| `corvale-churn`: a p99 of 250 ms | 475, and 653 in its first 10 s; small tenants 118 | 45 of the slowest 50 changes waited for their writes. The run had an election without a fault, and one store member lost 2.2 of its 6 cores. The benchmark's own calls also left 174 ms late at p99. The 220 of churn 5 was not repeated. |
| `region`: the same | 920; 4,715 | **Larger machines for the relays ended the late hosts and every violation:** the slowest host took 1.2 s, where it had taken 6. The writes are now what is late. A boot's transaction left the API server after 599 ms at the median, and the store took 61 more. That queue was not traced. |
| a lost zone: 300 ms, and no violation | 961 after the freeze, or 228 without calls to the frozen API server; **1,050** after the death | The zone's return still fails, and by more than in zones 3. No open connection broke. But 2,415 calls to the outside got no answer, and the printed ones began 5 s after the return. A store member had lost 2.5 of its cores, and there were four elections. |
| a power cut: 10 s, and 30 with a dead member | **met:** 9.5 and 14.0, from 18.4 and 23.3 | Hosts joined in 3 s where they had needed 10. The relays' machines had twice the cores, so that is not the code's gain. |

**What giving each tenant's terms to one API server gains by itself.** On one machine [its pairs disagreed](zones.md). So `corvale-zones` ran once more, on the same machines and seed, with the release's agents and the relays, API servers and supervisors of a2d41ff2.
Then 20,841 connections failed in place of 2,415, and the p99 was 4,456 ms in place of 812. That is one pair.
