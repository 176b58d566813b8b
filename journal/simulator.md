# The simulator

The tests of each part use a stand-in for the others. The benchmark joins them, but tries a few
faults a minute and cannot repeat a run. The promises break where three or four faults meet. So
`crates/lab/sim` runs the real cores together in one thread, on one clock and one seed.

```
make explore                          # 2,500 seeds of each kind, on every core; see F4-simulator-bounds.md
make explore ARGS='--kind focused --first 5000000 --seeds 100000 --threads 4'
make explore ARGS='--trace 672'       # every change, fault, packet and drop of one seed
make explore ARGS='--without reuse --trace 672'   # the same, less one complication; --plain has none
make mutants                          # see mutants.md
```

## What is real

| real | modelled |
|---|---|
| `neutron` and `ledger`, from a request's JSON to its answer | the store: its contract, elections, lost majority, lost and late replies, compaction, restore |
| `sync`: fan-out, follower, config log, choice of relay | the network: streams that stall; datagrams lost, repeated and reordered; partitions, one-way too |
| `datapath`: hosts and gateways | disks: kept, empty, old, torn, another agent's, or without a witness |
| | the shells, in about 150 lines each |

A run has 2 to 5 hosts, 1 to 3 gateways and API servers, 2 or 3 relays, and 2 or 3 tenants with the
same addresses and MACs. They share five public addresses, and a NAT range has 64 ports. Small and
crowded finds more than large: every reuse happens within seconds.

A storm of changes, traffic and up to 24 faults lasts 3 to 12 s, or up to 75 s in one seed of 16.
Each seed leaves out some kinds of fault and change. Then all heals, and an audit requires every
connection that should work to work at the first try. Then the store loses its majority, servers
die, agents restart, and the audit is repeated. `checks/mod.rs` lists the check for each promise.
One seed in 10 has tables of 64 flows. A full table may drop, so those seeds skip the audit, though
no other check. The first VMs boot once their hosts are up (b364090): a host with a new witness takes
the VMs in its first config for ones whose state it lost, so every run would begin with that.

**Not covered here:** etcd and the keeper, TLS, the real shells, transactions that share a convoy,
a kill in the middle of a call (the flow table has its own test for that), ARP, fragments,
static routes, egress rules, port forwarding, and hostile packets.

## Focused seeds

A review ran 2,250,000 fresh seeds at 2f11008, and 18 gave a wrong answer. At one in 125,000 we could not tell a fix from
luck. More faults per run did not help: a VM that is struck often loses all its state, and then has nothing to get wrong.

So seeds from 1,000,000,000,000 up are *focused* (9e454c7). They have one tenant with one or two VMs, which move often and
talk mostly to the outside. Old connections keep speaking during the storm, rollbacks come late, and a short chain of faults
strikes one host. In a quarter of them the VM gets no more NAT ports, so a closed connection's port is soon used again. The
review found 20 wrong answers in 12,000 of them. The chains were modelled on known causes, so ordinary seeds are still needed.

Restores number their epochs in a row, while the product takes the minute. So from 100,000,000,000 into each kind (`--first 100000000000`) they mostly skip some.
Three of four such runs also have one or two more restores, while gateways are away. No backup there lacks a gateway, so only the promise checker plays an erased one.
4,000 of each kind from 100,071,002,500 gave no wrong answer. 84 lost a connection, 11 of them only since [B160](bugs/B160-epoch-shown-by-a-witness.md) to B164. The ceilings are for far fewer restores, and `mixed` was over its own, with 27 against 14.
In seeds 5100071001210, 5100071006147 and 5100071006160 a host dropped new connections as `not_here` after all had healed. In the first, the guest had run on while unbound, and was deaf until it next sent IPv4. That was not traced further.

## Complications

The same review listed things that real guests do and the simulator's never did. Each is now a *complication*, which three
seeds of eight have (752bbf9). They are drawn from a second random stream, so that `--without` changes no other choice in the
scenario. We first meant to give them a range of seeds of their own, but then the tests and the mutants would not have met them.

| complication | what happens | its bound |
|---|---|---|
| `reuse` | A guest opens a new connection with the tuple of an old one, on any host. | TCP after a close; UDP only after a boot or its idle time, since sooner it is the same flow. |
| `reboots` | A guest reboots on its device or on a new one, or is evacuated. | Before, a guest booted only when its host did. |
| `uploads` | A TCP client sends 128 KiB to 4 MiB, which ends the check for an earlier connection's segments. | One segment stands for them all. |
| `late-rarps` | A resumed guest's frames come before its RARP, on a device that looks unused. | 800 ms, when QEMU sends the last of its five. The first frame may be a DHCP DISCOVER. |
| `self-announcements` | A running guest sends a RARP without moving, also in the outage. | |
| `stragglers` | A fifth of the datagrams are late around a host's fault, while a gateway pauses or restarts. | 1 s. |
| `early-devices` | The agent attaches to a device before the guest speaks, or before a migration brings it. | |
| `islands` | A host and some gateways hear only each other. | 4 s. |

The bound on a late RARP comes from QEMU's schedule; we have not measured it. This is what the first six found in the rules of
2f11008, with one allowed at a time, in seeds 0 to 999 of each kind. With none, those rules were clean there.

| | `reuse` | `reboots` | `uploads` | `late-rarps` | `self-announcements` | `stragglers` |
|---|---|---|---|---|---|---|
| wrong answers | 2 | 1 | 1 | 10 | 1 | 1 |
| lost connections | 1 | 0 | 0 | 0 | 42 | 0 |

Only the two about RARPs stand out in so few seeds. But `reuse` gave wrong answers in both candidates for the new rules. With all
complications the one that lost gave 10 wrong answers in 8,000 focused seeds, and without them none in 6,000.

**Still not modelled:** a guest that is resumed and never announced on a device that looks unused, downloads, and silences of more than 90 s.

## False accusations

Each of these made a check accept more, so each is as narrow as we could make it.

| seeds | what the check got wrong | what is excused now | what still is not |
|---|---|---|---|
| 45026743, 42027471 | A stale host opened a flow on a range that was gone, and another VM later got that port. | The earlier connection, if its range went with the router's gateway. | A new connection from a range that is gone. |
| 30198387, 49086715 | Two pings through two floating IPs looked alike to the server, and it answered the one that was still open. | A reply for a connection that is over, if another has reached that very server with that very tuple. | The same source at another server. |
| 41010560 | The audit demanded a connection whose floating IP was gone, because a NAT range later had the address. | That connection, in the audit alone. | Any wrong translation of it. |
| 1000000000603 | A disk from before a power loss brought back a tenant that the power loss had taken. | A version that the agent once had, if it has heard nothing of the tenant since. | A tenant that had left. |
| | A cut-off old host wrote a reply to a device that the guest had left. | Its translation, since no guest can read it. | A device on which the guest may yet resume or fall back; leaks and duplicates anywhere. |

With all five, the rules of 2f11008 still fail each of the 14 ordinary seeds in which the review had traced a wrong answer to
them, and both focused ones. That was checked at 03e9c1e with `--plain` and the change of 154033b. Later commits move the seeds.

**What we did not excuse.** Eight focused seeds of a draft of the new rules looked like false accusations, because their
connections were unanswered or marked `is_forgotten`. But that mark means that a host lost a disk, and not that the guest
forgot. In all eight the harmed socket was open: its replies went to another socket, or the server saw two ports for it,
or one port for two sockets. A server can see that from its first datagram on, so a connection need not be established to count.

## Result

**At b981097, seeds 0 to 99,999 are all clean.** The run took 170 s on two machines of 8 cores.
The fixes were made against those seeds, so 100,000 from 1,000,000, never seen before, were run too.
They are all clean as well.

Three other seeds are known to fail: see "Still failing". The runs on the way there:

| code | seeds | failed |
|---|---|---|
| just before 6d79c14 | 0 to 24,999 | 3 |
| 25ed0e8 | 0 to 100,001 | 6 |
| with 284d322 | the same | 4 |
| with 6c42d16 | from 100,000; 200,000 to the end, and part of 100,000 more | 15 |
| the checks made stricter, see below | 59,802, stopped early | 181 |
| ea61921, before its rebase | 0 to 100,001 | 1 |

A seed costs about 30 ms of CPU, so 100,000 take about 50 minutes of one core.

## Sweeps

The result above is old: the datapath and the simulator have both grown since. **No sweep of 100,000 seeds has been
clean since then.** Each row is of seeds that had never been run. "Before" a commit means a draft from just before
it landed, so those seeds may not repeat there. [reappearing-guests](reappearing-guests.md#what-the-simulator-found-next) has the causes of the wrong answers.

| code | first seed | seeds | wrong answers | false accusations | only dropped, or late |
|---|---|---|---|---|---|
| 467e52f | 2,000,000 | 100,002 | 3 | 2 | 16 |
| before 06cb37d | 2,200,000 | 100,002 | 1 | 0 | 19 |
| before bb8b489 | 2,400,000 | 100,002 | 3 | 0 | 16 |
| before 14af9fb | 2,600,000 | 200,004 | 2 | 2 | 16 |
| the same | 4,000,000 | 300,006 | 1 | 5 | 22 |
| before 9f5f9cd | 5,000,000 | 200,004 | 2 | 0 | 13 |
| before 8868536 | 6,000,000 | 200,004 | 1 | 0 | 2 |
| 8868536 | 7,000,000 | 100,002 | 1 | 0 | 3 |
| 6c0cab8 | 8,000,000 | 100,002 | 1 | 0 | 3 |
| a first try at c26da83, which was thrown away | 9,000,000 | 100,002 | 3 | 0 | 27 |
| **c26da83** | 10,000,000 | 100,002 | **1** | 0 | **3** |
| fd88d53 | 11,000,000 | 2,000 | 0 | 0 | 0 |
| before efb46e6, with [stays](stays.md) and complications | 73,000,000 | 100,000 | 1 | 1 | 18 |
| the same, focused seeds | 1,000,002,700,000 | 200,000 | 1 | 0 | 663 |
| 083e036 | 75,000,000 | 100,008 | 1, and about 120 ports `ACTIVE` too early | not examined | 19 |
| the same, focused seeds | 1,000,003,000,000 | 200,016 | 7 | not examined | about 660 |

These failed at c26da83, under the rules that stays have replaced:

| seeds | what is known |
|---|---|
| 10049068 | **Mistranslated.** A VM came back to a host that still had the flows of its earlier stay, while the host in between was silent. That host had closed a TCP connection and reused its public port. The server's segment reached the VM on the closed connection's port. A copy's TCP flows should perhaps take nothing from the outside until the VM has used them. |
| 10035379, 10049825, 10080944 | A connection that should work is dropped. Not examined. |
| 9064495 | A host was one version behind after 3 s. Not examined. |

## Bugs that it found

A seed belongs to one commit, and the simulator changed as it went. These are the seeds that showed
each bug at the time, mostly in drafts. The `bug-` [mutants](mutants.md) put most of them back.
Bugs 5, 10, 12 and 13, and the last two causes of 22, have no test of their own yet.

| | what happened | seed | fixed in |
|---|---|---|---|
| 1 | A VM came to a host that was cut off, and left again. That host never got the tenant, so it could not read the next host's pulls. The VM had no new UDP to the outside for 30 s. Now the host asks its relay for the tenant. | 84 | 14375ce |
| 2 | A VM moved to a host whose table was full. The flows that did not fit were only counted. **Their NAT ports were given out again, and UDP got a second translation.** Now that is lost state. | 219 | 6f7462c |
| 3 | The same host then told the next one that it had covered the flows before it. **Mistranslated.** | 1546 | 9e085f1 |
| 4 | A relay lost the store, and an election began. Every relay was stale, so agents stayed with the one that was behind. **Over 3 s.** Now they go to one that is further on. | 3967 | 8df0105 |
| 5 | A beacon's reply that took over 60 ms was thrown away, and with it the first of the two looks. **Over 3 s.** Now it counts in the next round. | 3967, again | 059c8d3 |
| 6 | A restore brought back a deleted port, and a host that was behind had just let its flows go. It took the port for a new one. **Mistranslated.** | 5043 | 4b0134b |
| 7 | A host lost its witness. The fix for that, ten minutes old, covered only VMs that had never moved. For others an earlier host's old copy passed for all the state. **Mistranslated, and a NAT port shared.** | 621, 1866, 3003 | 579a442 |
| 8 | The table's digest left out the words that change in place. An old or torn copy with the same flows was accepted, with old times. A live UDP flow expired. **Mistranslated.** Each such store now costs two more, to the witness. | 4947 | a6deefe |
| 9 | A restore erased a move. The old host gave its copy to the VM's next host as if it were all. **Mistranslated.** | 8238 | 4b77b09 |
| 10 | A packet that reached the old host after the freeze restarted its flow's timer only there. The flow expired while in use. | 12856 | 1bb6030 |
| 11 | The fix for 6 did nothing for a VM that had never moved. **Mistranslated.** | 9304, 12380 | 9bdbefd |
| 12 | After a restore a host claimed to cover the very binding that it held, so the next host took none of its flows. **Mistranslated.** | 679 | 168067e |
| 13 | A late "I hold nothing" overtook part of the real answer to a copy ahead. The empty copy passed for current. **Flows lost and mistranslated, with no fault but reordering.** | 3611 | 6d79c14 |
| 14 | A restore erased a move that the old host never heard of. **Mistranslated.** Now every restore costs 30 s of new UDP and ICMP to the outside. | 672, 31861 | 284d322 |
| 15 | A paused old host woke and recorded pings to an address's former owner. That flow was the later one, and won the merge. Now the newer config wins. | 3460 | 284d322 |
| 16 | A handoff that a restore had erased went on, and ended 9 s later as a second loss of state. The spare was spent and the store was down, so the VM had no NAT port. | 12720 | 284d322 |
| 17 | A VM left a host that was cut off, and came back. That host gave a reply a translation of its own, which won the merge. **Mistranslated.** Now the answered one wins. | 57433, 25961 | 6c42d16 |
| 18 | The fix for 10 told the new host in one datagram, after the packet had left. That host had no flows yet, and lost the VM before it got them. The flow expired while in use. **Mistranslated.** Now the new host sends such a packet itself. | 306698 | b44c114 |
| 19 | The same, for flows without NAT. Replies were dropped. | 180766, 223543 | ea61921 |
| 20 | More than 64 moves outran their handoffs, as when a paused API server woke. The flows were dropped as lost. The limit is now 256: **moved, not removed.** | 26109, 62620, and at least 4 more | d4e3598 |
| 21 | A port that was granted no range just after a restore asked only at its first call. | hidden by the rehearsal | ea61921 |
| 22 | A VM that never ran on its first host still lost 30 s of new UDP: if it moved on before that host answered, if its agent restarted, or if a later handoff was overdue. | 124, 4221, 5718 | ea61921 |
| 23 | A lost request for more NAT ports was repeated only by the next connection, whose reply then outran the grant. | 21632 | 2335bc2 |
| 24 | A connection that found all but a draining range full waited for config, and none came. | 33417 | b981097 |

It found no leak between tenants, no loop, no duplicate and no lost write.

Seeds 672 and 3460 had moved before their fixes, which rest on the earlier traces and on tests.

For 14 the first cure was a full loss of state. That would turn every port of the fleet to its spare
at once, just when the API grants nothing. It is not needed: a host that had no answer from the old
one keeps off its ranges. So only datagrams wait.

## Dropped packets in seeds 2,000,000 to 2,100,000

At 467e52f, 16 of these seeds failed an audit.

| seeds | cause | what changed |
|---|---|---|
| 2001894, 2008772, 2033737, 2042161, 2045060, 2067994 | The new host of a prepared move rebooted, and threw away flows that were current. | [It asks the old host.](live-migration.md#what-went-wrong) |
| 2004475, 2005683 | A host remembered slow probes from seconds before. So it tried no second gateway in time, and sent a SYN to one without an uplink. | A withdrawn gateway says so when probed, and the host forgets after 2 s. |
| 2022254 | An API server kept a relay's list of devices for a host that the relay had not named, so a port stayed `DOWN`. | Such a list is ignored. |
| 2021010, 2041200, 2080594, 2084262, 2084512 | A stale host opened a connection on a NAT range that was gone. The audit required it, because a later range had the same address. | The audit compares the port too. |
| 2039135 | A guest fell back between two hosts that had both rebooted. | Excused: neither can know whether the new one had run it. |
| 2086682 | A gateway lost power before a late change was on its disk, and rightly stayed out of service. The scenario meant to wait for that. | It waits 150 ms longer. |

Three excuses were then narrowed: a gateway's restart, an old host that is waiting for the rebooted one,
and a reboot during an unrecorded move. That showed one more bug (3000045): a rebooted host took the
handover of an earlier stay for that of a prepared move, and so started the move without the guest.

Later sweeps found these, while the rules for reappearing guests came in.

| seeds | cause | what changed |
|---|---|---|
| 3010638 | A recovery started over, and then waited for the guest to send. The outside's packets were dropped until it did. | It asks at once. |
| 3016666 | A stale gateway still had a router's address as the VM's floating IP, and reported source NAT flows as that. The host cut them. | A flow whose port changes is never recorded as a floating IP's. |
| 3025245, 3028072, 3038859 | A move to a rebooted host was dropped for one to a third, which believed the rebooted host's loss. | It also asks the old host whether that move ever began. |
| 2441800, 2446488, 2483283 | A router's gateway was removed and set again, and an old flow came back to life on the new spare range. After a reboot in an outage, no range was known to be free. | No flow may use a spare that no host has turned to. |
| 2455613 | A host used the spare while an earlier one was silent. Two moves later that was forgotten, so the spare was never replaced. | The flows that have come are checked for it. |
| 2610945 | A gateway learned a VM's place from a last packet of a host that it had left, and kept that over the next change to its config. | What it learned counts only while it is the later binding. |
| 3014227 | A guest booted on a host whose config was from before a restore. | Excused: the restore may have erased a later move. |
| 3011290, 3012000, 2485767 | A guest that had just booted announced its earlier migration, which no real one does. | The model no longer does. |
| 3023976 | A gateway missed a change before all relays died, and rebooted. It [must stay out of service](../docs/internals/reboots.md#after-a-reboot). | Such a gateway only restarts. |

These still dropped packets at 615c52f, and were not fixed. None gave a wrong answer.

| seeds | what is known |
|---|---|
| 2645669, 2649245 | A host reboots twice, the second time in a store outage, and has no NAT range for new TCP. The spare was not replaced after the first. |
| 2610503, 2683551, 2797644, 3075272 | A connection is lost after a host of a prepared move has rebooted, and the VM has moved on. |
| 2646475 | A TCP connection is lost over several quick moves, one from a silent host. No host lost its state. The cause is not known. |

## Checks that had been loosened

A review rejected these, and ea61921 undid them. That brought out bug 22, in one seed of 330.

- A rehearsal before each audit, whose result was thrown away. It hid 21.
- No new UDP was asked of a VM that left its first host before that had heard of it.
- Long storms in one seed of 32, not 16, and one audited peer, not two.
- A connection opened on config from before a lost disk was excused. Now only if its VM has moved since.

## Still failing

- **Seeds 233948, 266678 and 288205, over 3 s** (and 250393, until it moved). A gateway that lost its disk, or a host that
  lost its witness, is sent nothing until the store's leader has confirmed its relay. In these seeds
  elections follow one another, or one follows two failed relays, and that takes over 3 s. The wait
  guards promises 2 and 3, so it stayed. It was 4 seeds in about 500,000. The wait has since been
  limited to a second: see [reboots](reboots.md).

## Known gaps

- Every emulated guest numbers its runs, so [those that do not](bugs/C6-emulated-vms.md) are not explored.
- The fix for 7 first trusted any relay, and the scenario left out a lost witness while a relay was
  behind. Since 0084a02 such a host waits for the leader's word, and nothing is left out.
- A reply can reach a gateway a millisecond before the grant of its NAT port does, and is dropped.
- The replay window is 64 packets. When the first network model shuffled a burst of 200, the
  stragglers were dropped as replays. Datagrams now keep their order unless a fault delays them.

## Wrong guesses

- Seed 1899 showed a public address granted while a paused gateway still had it. That looked like the
  worst bug possible. It was the model: a restarted API server got commits before its snapshot.
- A restore brought deleted VMs back, and they went on with their old connections. VMs now die.
- The first check of datagrams let them reach another VM only once the old connection was over. With
  stale gateways a moved floating IP has two owners in one tenant for a while, and both are lawful.
- Seed 395 accepted an old config log that lacked only a tenant's leaving. The store had not moved,
  so no version went back. The check was changed, not the system.

## A destroyed copy's late SYN

Focused seed 1000000000372 reported a shared translation. A migration's target had repeated a SYN from a new public port, and that arrived 63 ms after the guest had fallen back.
The model let the surviving copy go on with it, though that copy's host had never had the port. Such a SYN now opens a connection that is over, as it did if it came before the fall back.

## Lost connections beside load balancers

About 1 in 250 seeds of the kind `balancers` lost a connection, and most were refused as `connection_limit`. The first guess was a share that some member had not given back. No trace showed one.
The method was to print, at the failing audit, each flow that the hosts counted beside each connection that the check counted. For a broken connection, it was to print each insertion and removal of its flow with the caller.

| seed, after 7,000,000,000,000 | cause | outcome |
|---|---|---|
| 9,600,121 | A SYN was delivered at 5.73 s to a guest that had been paused for its move. The hosts counted 6, and the check 5. | The check was wrong. |
| 10,000,814 | Two SYNs were repeated, and each reached a second member. The hosts counted 6, and the check 4. | The same. |
| 10,000,969 | A new SYN came from the socket of a closed connection, and the modelled guest did not take it. 6 and 5. | The same. |
| 10,001,093 | One more SYN that was delivered and not taken. 6 and 5. | The same. |
| 10,004,184 | A port's flows came at its binding, and a SYN-ACK came by one of them. A millisecond later the parent's table replaced that flow with its own, which was half open. It expired after 30 s. | Fixed: `a_handshake_that_ends_before_the_parents_table_comes_stays_ended`. |
| 10,000,147 | A guest fell back, and moved again under the same binding. The old host dropped the table as its process ended, since it counted the promised second from the freeze. | Fixed: `a_table_that_its_child_has_taken_outlasts_its_process_by_a_second`. |
| 10,000,153 and 10,005,737 | A storm of about a minute filled a table of 4,096 flows. New flows replaced [unproven](../docs/internals/datapath.md) ones, since these servers had acknowledged no data. | As designed. They count as lost. |
| 10,000,148 | A port was bound to another host, back, and there again, before its guest left. That looks like a fall back, and a gateway had rebooted, so datagrams waited for 193 s. | As designed. It counts as lost. |
| 10,002,796 | An agent was killed between its challenge and the answer. That session's next burst was dropped as `replayed`, for one round trip. | As designed. It counts as lost. |
| 10,004,856 | A floating IP went to another VM, whose host reset the first VM's client. The tenant gave it back 2.7 s after the move, and the client's next segment passed. | [A limit](../docs/known-issues.md#a-floating-ip-that-comes-back), with an expected failure. The simulator still counts it as a wrong answer. |
| 10,011,082 | A server's SYN-ACK was allowed when its host read it, and was then held for 485 ms for a client that was arriving there. The rule was deleted meanwhile, the client moved on, and the packet followed it. | Open, and counted as a wrong answer (`verdict`). The check allows such a held packet only if the client is still on that host at the delivery. |

**The check's count.** [A connection counts from its first packet](../docs/load-balancers.md#connection-limits), but the check counted only one whose SYN a guest had taken, and only once.
It now counts each pair of a connection and a member to which a host was seen to deliver the SYN. It still reads no table, and a refusal is still excused only if the statistics show the listener full too.

The seeds from 10,000,000 to about 10,001,100 had six failures before any change. The next 6,000 had four, with the new count and the fix for 10,000,147. None of those was a refusal.
The losses that remain are 4 in about 7,100 seeds, which is about twice the rate from which this kind's ceiling is computed. The ceiling was not changed.
With both fixes, 2,500 seeds from 10,010,000 lost no connection, and gave the wrong answer of 10,011,082.

## The model, for 0.5.0

The parts of `make model` were run one by one, on a machine whose load was 60 to 400 on 32 cores. **It was not run to its end.**

| part | result | CPU time |
|---|---|---|
| `clauses` | Each of the 26 clauses, taken away, goes wrong. | 2 s |
| `replays` | No packet is taken twice. | 82 s |
| `power`, with [terms](power-cut.md#what-went-wrong) | 89.9 million states, nothing wrong. It took 6.8 GB. | 456 s |
| `safety` | The first three of ten searches found nothing wrong, in 11.1, 31.7 and 54.0 million states. The fourth was stopped, and the rest were not begun. | about 17 minutes |

The model of NAT state is the same as in 0.4.0, and those three counts are the ones on its page.
