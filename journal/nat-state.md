# A table follows its guest's memory

## The problem

Up to release 0.2.0, a host worked out where a guest had been from its bindings, and took the tables of those hosts in order
([stays](stays.md)). But bindings say where a guest *may* run, not where it did. So the host also guessed: from RARPs whether a guest had
booted, from TCP's numbers whether a flow was still the same, and from timers whether a frame was late. There were ten rules and five assumptions,
and each sweep of the simulator added an exception.

Six known histories still gave a live connection a second translation: a guest whose absence nothing showed ([C6](bugs/C6-emulated-vms.md),
[C9](bugs/C9-late-announcement.md)), one that lingered on its old host, and three on a host that had missed a move. The arguments that no fix
was possible all assumed that no host asks the hypervisor.

The wait for UDP was documented as 191 s, and had no bound. On the real cores, with no gateway answering queries:

| history | no new UDP for |
|---|---|
| a plain loss of state | 193 s |
| the same, with the agent down for 100 s | 293 s |
| the same, with a move from a silent host | 343 s |
| no loss, but a pending move to a silent former host | all 4,000 s that were tried |

## The decision

The hypervisor knows where a guest's memory came from. So it [names each process](hook.md), and a table is taken only by name. Where the named table
cannot be had, only the store lets the guest go on. [NAT state](../docs/internals/nat-state.md) has the seven rules. Ranges, pulls, chunks, the copy
ahead and the gateways' record stayed. Hyper-V's switch works in the same way: the hypervisor saves a port's state with the VM.

The rules were first written as [a model](../crates/lab/modelcheck/README.md), which broke four drafts, all in rules 4 to 6. Each of its 20 clauses,
taken away, gives a wrong answer within 16 steps.

## The options that lost

| option | why not |
|---|---|
| Keep the rules, and state the fault model | Nova avoids three of the six histories. The others, the lost connections and the endless wait would stay, and every new kind of flow would meet all ten rules. |
| The hook says only "booted", and bindings give the order | The model still finds a second translation when two hosts and a gateway are equally stale. The whole walk would stay. |
| A run without a report counts as resumed, with NAT | A host without the hook passes the old name on, and the next takes a stale table: 11 steps in the model. |
| Gateways as arbiters | A gateway can be as stale as the host. To arbitrate, a flow would need one fixed gateway or a quorum. |
| UDP's public port as a pure function | With 50 sockets to one server, 1 new one in 10 collides in 512 ports. Dropping it fails without any fault. |
| Copy each flow before its first use | That cost 1.9 to 15 messages a connection ([nat](nat.md)). And the wrong answers came from stale copies, not missing ones. |
| After a fall back, pull the table back | The first draft. A late pull put the tables in the wrong order, in 11 steps. It also needs the host that has just failed. |
| Delete the gateways' record too | Safe in the model, and 2,500 lines less. But every loss of state would then cost the 193 s. |

## What the model did not have

The model has no hosts, config or packets in flight between hosts. The simulator, the old tests' histories and real processes found these in the first build:

| what went wrong | the rule now |
|---|---|
| **A wrong translation.** The old host passed on a SYN from a guest that had fallen back to it. Both hosts then gave out the same public port. | A frame that the old host passes on opens no translation. |
| **A wrong delivery.** A boot dropped the old table, and 5 of 40 new sockets got public ports to which a server was still sending. The model judges only live connections. | A boot keeps the last life's datagram flows until they expire. |
| **A wrong translation,** once in 25,000 seeds. A run without a name took a datagram flow on its floating IP. The names passed that run over, so a later one translated the guest's answer anew. | Such a run passes no translated datagram, either way. |
| **A wrong translation,** from that cure. Two lives now shared a flow, and a late packet of the first filed it under that life again, so the second was not given it back. | A flow that two lives have used is reported to any. |
| The parent's table came after the request for a term, and the term then discarded its datagrams. | A table keeps them if the new term is the very next. The model has that step now. |
| The new host told the old one to drop a table that it had taken. The guest then fell back, to a run that lacked the same table. | Taken tables stay until the activation. |
| A guest crossed a host whose config lagged, so that host never attached to it, and the chain of names broke. | A report of an ended run leaves an empty table that names its parent. |
| After an evacuation from a silent host, a gateway without a relay went on sending to that host. Only the walk had told it. | The new host tells the gateways of its binding. |
| A VM that forwards for others hands back datagrams that outlast its own boot, and that no gateway records. | After any run but the port's first, it waits them out. |

The second row's cure needs the old table. After an evacuation no host has that, and a new socket may draw a public port to which its server still sends.
Linux's NAT, with 256 ports and an emptied table, gave such a stream to 9, 4 and 7 of 40 new sockets. We kept it as a limit, after weighing three cures and building none:

| cure | why not |
|---|---|
| The boot asks the gateways first. | Rule 2 is there so that it need not. After a power cut, every VM would have no UDP for 193 s. |
| The boot takes a term, and uses only the fresh range. | It would need the store. Granting that range with the new binding covers an evacuation, but not a host's reboot. |
| A gateway refuses a public port that another life still has. | The stream may come by any gateway, and only the one that carried the old flow has its record. |

The tunnel header had no room for the life and the term. They go in the frame's two MAC addresses, which a gateway never reads.

Moves from a host of 0.2.0 lost TCP in 3 of 4 runs of the episode `rolling_upgrade` with seed 1, and we blamed unprepared moves. Logging each answer of those hosts
showed two causes, both in the episode's rollback half. A blank table hid the real one although it was placed, and we had skipped only unplaced ones. And a host
that has lost its state calls its new table unplaced, so we took nothing of it; now we take its TCP. After that, 1 of 4 runs failed with seed 1, and none with seeds 2 to 6.
That run's guest moved 0.3 s after the rollback. We guess that its connection was on a spare range which the store had yet to make active.

Thirteen more runs of that episode, and `moves_during_upgrade`, showed that an upgrade in the middle of a move lost TCP. Each history now has a test in `last_release.rs`.

| history | cause | now |
|---|---|---|
| The guest arrives just before its host's upgrade. | The agent adopted 0.2.0's blank table, and asked nobody. | It asks the old host again. |
| It leaves during its host's upgrade. | The table was asked for by a name that it never got, or lay behind a blank one. | It is given with its binding, which the new host checks. |
| A guest without a name has a move prepared across the upgrade. Found by reading. | 0.2.0's record did not say that a guest was expected. | It is, unless that release had forgotten the binding. |

`moves_during_upgrade` failed 2 of 4 runs before, and none of 4 after. `rolling_upgrade`'s upgrade half failed 2 of 13 before, and 1 of 12 after (seed 7, an unprepared move).
Its rollback half failed 7 of 13, each time with a move under way or just beginning on that host. With such moves held back, as a trial, it failed none of 12. The episode keeps them.

We blamed that one run on a last frame of the guest. So we made 36 unprepared moves from 0.2.0 of guests that each opened 200 flows a second, and logged that host's answers.
No frame of a guest got into the later table. But all 6 guests that resumed first, while the outside opened flows to their floating IP, lost their TCP:
0.2.0 sets `has_opened` for such a flow too, although it belongs to no table. Ignoring the flag would drop the flows of a table that really has some, and merging
two tables would bring the walk back. So a table that knows nothing is now judged by its flows, also when its own host is upgraded. Then none of 36 lost a connection.
`moves_during_upgrade` has three such moves, and all three failed before.

The rollback's 7 of 13 were counted by a check that misplaced a guest after a move that was called off. With that mended, 68a820b1 failed the rollback with 2 of seeds 1 to 7
(2 and 4, each with a move prepared from the host that was rolled back), and the upgrade with none.

## What it gains, and what it costs

Three of the six histories now keep their connections, and three are drops. Three kinds of lost connection have gone too: a download whose
acknowledgements leap, a move back, and an abandoned move. Each is a test in `crates/core/datapath/tests/host`. The wait is 193 s in the first three histories
above, counted from the last term, and the fourth has none.

A boot no longer waits for a proof or a gateway. With 4,000 hosts on 32 cores at 20,000 connections a second, three runs each, taken in turn:

| commit | median boot, ms | 99th percentile of time to effect, ms |
|---|---|---|
| 2d0cf7b6, before | 144, 139, 140 | 265, 253, 251 |
| f2a54f84, after | 30, 19, 17 | 140, 111, 127 |

Other changes lie between those commits too. The datapath's code for ports, flows, moves and recovery went from 9,650 lines to 7,950, without its tests.

The costs:

- Every hypervisor needs the hook.
- Release 0.2.0 cannot read the new flow table, so a host's rollback ends its guests' TCP connections. The rollback guard has no room for both records.
- A host that loses a running guest's table while the store is down gives it no NAT until the store is back. Before, the gateways could vouch for it.
- A fall back costs UDP a write and a query, or 193 s beside a dead gateway.
- If the old host is silent when the guest arrives, TCP waits for it. Before, a copy served segments whose numbers fitted.

## A table is released by its name

About one `segments` seed in a thousand lost a TCP connection after a guest had moved to and fro while one of its hosts was cut off. That host had taken its parent's table, and could say so only once it heard a relay again.
It then dropped all the port's other tables as needless, because the serving one lacked nothing. But by then none was serving, and some belonged to *later* runs, whose children had yet to ask.
Now a host drops only a table that it has taken itself, or that a child says it has.

The next 5,000 seeds lost three more by a like guess. A guest fell back from a prepared move and tried again, and the activation then released the table that the *abandoned* run had taken.
Now only the run that took a table releases it, while it still serves.
