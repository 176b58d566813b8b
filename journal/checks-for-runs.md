# Teaching the checks about named runs and waiting agents

**The problem.** Two redesigns changed what is promised. A NAT table now [follows a named run](../docs/internals/nat-state.md), and a rebooted agent
[waits](../docs/internals/reboots.md). The model, the simulator and both outside checkers were built for the old rules. Their guests said nothing
of how they began, and they demanded forwarding where the new rules forbid it. Each had to change without accepting one more wrong packet.

## The model

The old model restated the walk over bindings in 3,192 lines. Its large searches had not been finished since its rules last changed.
The new one has no hosts and no config, so any run may serve at any time. It has about 1,100 lines, and its seven searches visit 139 million states in 17 minutes.

Two cases were added after the hook had run under Nova. A reboot from within the guest keeps its run, and a boot without the hook passes on a name from a
former life. Both are harmless, and they add from 1% to 17% more states. But the second needs one more clause: the agent must end a run when the device's process
changes. Without it, the next host takes a stale table in 13 steps.

## The simulator's guests

The old guests did three things that no hypervisor does. Each had been harmless, because the old rules trusted nothing that a guest showed.

| they did | under the new rules that is | they now |
|---|---|---|
| speak on the old host for 30 ms after their RARP on the new one | a fall back, or two copies of one life | move at one moment |
| go back to the same device after a fall back | a run that ended and came back | migrate again, as a second child |
| remember, after a fall back, what they had opened on the other host | a second translation of TCP, as the model shows | forget it, but for datagram flows to the outside in half of the cases |

A new complication, `failing-hooks`, leaves one process in eight without a name, and reports another as unknown.

## What it found in the new core

Each row was fixed before the core reached the main branch, but for the last four.

| rate | what happened | the fix |
|---|---|---|
| 1 seed in 100 lost TCP | A guest crossed a host whose config lagged, so that host never had the port. It later said that it knew no such run, and the taker gave up a healthy table. | A host looks at the hook's reports before it says so. |
| **10 wrong answers in 18,000** | A guest fell back within a second of the freeze. Its old host passed its SYN on, the dead run gave it a port, and the thawed table gave that port to another socket. | A frame that is passed on opens no TCP translation. |
| the commonest loss of TCP then | A run under a prepared binding took its grandparent's table and said so. The guest fell back to the run between them, and the table was gone. | Taken tables stay until the activation. |
| 2 losses in 18,000 | The parent's whole table came between the request for a term and its grant, and the grant made the host forget it. | A table that the term follows directly is kept. |
| 1 loss in 18,000 | An agent lost its table while a run only awaited its guest, and with it the parent's name. | That name is kept until the guest has come. |
| **1 wrong answer in 27,000** | A run without a name accepted a datagram flow on a floating IP. The next table counted as whole without it, the address was removed, and the guest's next answer left through source NAT. | A run without a name passes no translated datagram in either direction. |
| **2 wrong answers in 22,500** | A boot had begun to keep its last life's datagram flows. A late packet of that life then filed the gateway's entry under it, and a recovery missed the flow. | Gateways report such a flow to either life. Lost connections rose from 5 to 14 in 10,000, probably through more disputes. |
| **1 wrong answer in 22,500** | A frozen host passed on the frames of a run without a name, as if they came from release 0.2.0. The next host translated them in two different tables. | A host passes on no frame of a guest that has no table. |
| **6 wrong answers in about 9,000** with many restores | The store had stopped granting ranges during a quarantine, so a term took the spare. A restore had made a range with live connections the spare again. | A term quarantines a spare of an earlier epoch: see below. |

The model could have shown few of these. It has no config, passes no frame on, never drops a table that it has given, and has no flows from the outside.

## Wrong guesses

- Three of the first five wrong answers were the simulator's. It forgot which device an agent had open, and so took a frame for a closed device as read.
  And it sent a run's start with each emulated frame, which no guest does.
- The check of the 193 s first silenced every state message of one gateway. That also stopped its answers to renewals, so idle flows lost their replies. Now only its reports are lost.
- That check first let guests speak once. A fall back is noticed at one frame, and the wait begins at a later one that comes a second after the term.
  So the bound is 193 s for a guest that keeps trying, and nothing for one that is silent.
- Two of the next four were the simulator's too. It still forbade a restore to move a floating IP within its tenant. And a guest that had sent its SYN before a migration
  remembered, after the fall back, the answer that it had got on the other host.
- When routers began to answer pings, most seeds failed as leaks. The answer carries the ping's own mark.
- The false alarm of seed 94261713 needed no repair. It came from the check of addresses that a gateway withholds, and no gateway withholds any now.

## The audit's excuses

Three went: a host that had rebooted no longer costs the connections of guests that come to it later, a connection that was opened on old config is no longer excused, and a boot
needs no time to be believed. Four came, one for each wait that the rules state: a run without a name, a lost table while the store is down, a binding that is never activated,
and a second term beside a gateway with a gap. The last was added after the sweeps, where it had accounted for 12 of 38 lost seeds. The model had it from the start.

Disputes are not excused, although they are the largest cause that is left. After a boot without the hook, a new life goes on under an old life's name. It reuses
public ports that the gateways still have on record, so a later recovery finds two sockets on one port, and drops both.

## The outside checkers

Their guests are namespaces, which need no hook. They play it all the same, with a sleeping process and a report for each run, since that is the path that real VMs take.
An agent in a time namespace reads another start time for the same process, so the report has to say what that agent will see.

Where an episode had demanded forwarding after a reboot without a control plane, it now demands that nothing passes, that `/healthz` says why, and that all works afterwards.
The episodes in which a gateway missed an epoch can no longer be played, since no epoch opens without it. They now demand that the API stays closed, and that the wrong tenant gets nothing.

The first try at the wait raised a false alarm. A Linux guest had queued datagrams behind an unanswered ARP request, and sent them once its host was back.
Another scenario seemed to leak after a restore. It had shortened the hold-down to 1 s on the API servers alone, which now time it for the gateways too.

## The last two findings

Seed 5000008000462 turned clean once a guest without a table had no frames passed on. So did 5000008009708, but [only by chance](#what-looser-checks-had-hidden).

For the shared port, 0ff5d263 let no term take a spare during a quarantine. All eight seeds that were replayed turned clean. But a guest whose move a restore
has erased needs a term, and then had no new TCP through NAT for 4 minutes, which
`a_running_guest_keeps_its_translations_and_opens_new_ones_after_each_loss_of_state` caught on real processes. So it was undone.

Nobody can show that the spare was never active. The store has lost the term that took it, the host asks because it has lost the table, and gateways record
no TCP. So the wait is a restore's price, as it is for every other grant. The rule is now about the spare and not about the quarantine: a term quarantines
any spare that was granted in an earlier epoch. That also covers a full router after the quarantine, which 0ff5d263 left open. The test's last step now demands
that old translations go on and no SYN leaves during the quarantine, and that new connections work after it.

## What looser checks had hidden

The checks changed in 3b4be804, 2ef75bcd and aa930d92, each time after a failure was seen. A review found two of the simulator's looser than
the documents. Mending them, and tracing that seed, showed two more wrong answers.

| the check | now | what it showed | the fix |
|---|---|---|---|
| A fall back silenced a client whose SYN was unanswered when its guest was paused. | Half of all migrations begin with a SYN under way, and guests repeat their SYNs after every move: about 5 times a seed. | **1 seed in 5,400.** The handshake ended on the new host, which passed the guest's ACK on when the move was rolled back. The old host took that for the ACK of another flow, and removed the flow from its frozen table. The repeated SYN then got a second port. | A frame removes a flow only from a table that serves, and only if it comes from that run or its parent. |
| Any two terms in a life excused all of a VM's datagram flows beside a gateway's gap. | Only a term that the guest left before 1.5 s without a fault counts, and only for flows from before it. | No wrong answer. | |
| Seed 5000008009708, traced on a build from before 0ff5d263 | A host test plays its history. | **The cause was still there.** The guest moved to a run of unknown origin, which asks for no table, so the old one was never frozen. The outside opened a datagram flow to its floating IP, the address was removed, and the guest fell back. The old table counted as whole, and sent the guest's next answer through source NAT. | A run that can name no parent has the port's last table frozen. |

A wrong guess: that every repeated SYN can keep its port. With that demand 1 seed in 7 failed. A run that has gone on by a term cannot tell
a repeated SYN from a first, unless it opens no TCP for minutes. The server then has two half-open connections, and the guest completes one.
So the check allows a new port after a term that follows a move or a lost table, or once the old port is gone, and holds all later packets to it.
A fall back alone allows none.

Other alarms were the simulator's. A guest repeated its SYN with the sequence number that its destroyed copy had reached. And one record stood for
both connections of a reopened SYN, so the first one's port seemed to be still in use.

## What the lost connections were

At ff148f9a, 18 of 22,500 new seeds lost a connection. In 14, two entries of the gateways' records disputed one UDP flow, and the older was of an earlier life.

| seeds | why the earlier life's entry was reported | now |
|---|---|---|
| 9 | Several lives had shared it, and such an entry went to any life. | An entry keeps two lives (fcac747f), and 8 of these seeds are clean. A third life, or a restart of the gateway, still makes it anybody's. |
| 5 | Its run had no life by name, so it might have been the asker's. | Left. Preferring the named entry would be a guess, and a wrong one after a stay on a host of 0.2.0. |

The other four are not traced: 9200291, 9200684, 9200783 and 1500009200997. Two more seeds raised a false alarm of a second translation. In each, only the copy
that a fall back destroyed had translated the SYN, which was still on its way. 3a23dc06 mends that check.

A sweep of 8,800 new seeds at e2980c07 still lost 11, so no fall in the rate is shown. Five lost open TCP connections, as none of the 18 had.
In 3500009400042 and 1500009400527, a guest moves back and forth between two hosts that are cut off from each other. When the chain of names is followed at last,
the host of the table with the flows says that it has none. What dropped that table is not traced.
For comparison, 202,500 seeds at 3b4be804 with 7200afcf had lost 332, and given 53 wrong answers, 51 of them the shared port.

## Causes of 2.3 losses in 10,000

At 46014c22, 21 of the 91,000 seeds from 4,100,000 lost a connection outside a restore. No check was changed for these fixes, and no sweep has measured the rate after them.

| a seed | cause | fix |
|---|---|---|
| 2500004102286 | A recorded flow of three lives was reported to all, and disputed a later one. | An entry has a Bloom filter of its lives, which is saved too. |
| 6000004101737 | A table of 4,096 flows was full. In four such seeds, 30% to 43% of the flows were ended runs'. | A guest that returns with a whole past releases those. |
| 4105525 | A rebooted sender's packet count matched its last boot's, so its held packets looked like a pause. | A handshake lets in everything above the floor. |
| 9000004105313 | A table was lost while the router had no gateway. The port never asked for ranges or a term. | A router's change wakes its tenant's ports. |
| 1000004100495 | A segment that was passed on and held joined a later connection. | It is dropped if the flow changed after it came. |
| 4000004101023 | A restarted gateway kept a move's fence, and forgot the move. | It follows the fence. |
| 7000004104802 | A run of unknown origin froze its own child. | It does not. |
| 4202941 | A neighbour's packet did not fetch a silent guest's flows. | It does. |

Still failing: a restore erases the table's host under a binding that is never activated (7000004300956); gateways dispute a port that one life has used twice (7000004106660);
a full table (6000004302878); a flow that only a destroyed copy had kept alive (4303441). Not traced to the end: 4105838, 6000004100367, 3500004200034, 1500004203321, 1500004301123 and 1500004301953.

## Causes of 1.7 losses in 10,000

Those seeds, and new ones from sweeps at cf8b3dca and just after it, were traced with a print of each change of a port's record. No check was changed.
A fix changes a seed's later history, so a seed that turns clean proves little. Each fix has a host test of its history.

| seeds | cause | fix |
|---|---|---|
| 4303441, 6000006505396, 7000008204066 | Only the destroyed copy had carried a private ping. The old host's flow expired up to 54 s before the peer's. | A fall back restarts such timers. Pulling the flows from the abandoned host would be exact, but that host may be dead. |
| 4105838, 7000008211193, 6000006600278 | The late pull of a run of unknown origin froze the table of a later boot. That forgot its datagrams, beside a gateway's gap. | The pull names its life. The first seed's run has no life by name, and still fails. |
| 6000008202680 | The first pull of an abandoned move came after the rollback, with the same result. | A table that serves ignores every outdated pull, and not only its known child's. To the model that is a lost message. |
| 8100902, 7000008204808, 6000008207453 | A host asked for a term, and gave its table away before it heard the answer. The term overtook the child, which could get no other until the activation. | The store no longer refuses a prepared binding. The host asks only if it has its parent's datagrams. |
| 6000004302878, 6000006601622, 9000008102657 | A table of 4,096 flows was full. Ended runs were released only if the direct parent lacked nothing, so one silent run in between kept them all. | They are released when the chain of parents ends, but for those in the chain. |
| 1500004301123, 6000008211414 | A host trusted the gateway that it had just heard, and then chose another on a proof that was seconds old. That one had lost its uplink. | Trust does not pass to another gateway. |

For the term, the other design was to hand the request's nonce to the child. It keeps the datagrams without the gateways, but needs a saved field, and a rule that no second child adopts the same term.
The model shows that `active-only` is needed only for a run that has not frozen its parent: with the looser clause, its search with a guest that remembers visits 26.9 million states and finds nothing.
The simulator still excuses datagrams under a binding that is never activated, once a term follows the move. So only the host test shows that they now come back.

Left as they are:

| seeds | cause |
|---|---|
| 1500004203321, 1500004301953 | The guest's default router has lost its gateway, and its floating IP is on the other router. Its answers rightly get `no_route`. The audit demands them all the same, and they count as losses. |
| 3500004200034 | The flows of earlier lives fill a VM's NAT ports, and the store grants no more. |
| 6000004100367 | A paused host read a boot's report, and dropped it with the port's deletion, which a restore had undone. The binding was never activated. |
| 6000008202771 | A restore erased a term that the gateways had seen, and a stale name led to a table from before it. They refuse its datagrams. |
| 7000006602701, 7000008320963 | A peer sends to the old host of an unrecorded move, which has rebooted and waits. One round trip's packets are lost. |
| 7000008317060 | A SYN to a balancer was repeated on two hosts that were cut off from each other. It seems that a late table replaced the flow that had been answered. |

### The rate after these fixes

[The results of 0.3.0](promise-checks.md#the-results-of-030-and-of-36fdad74) have the two final sweeps. No fix for a loss had seen their seeds. Before them, the last full sweep was that of 91,000 seeds above, with 8 wrong answers and 12 losses in a restore.
Balancers and some checks of wrong answers changed in the same hours, so the fall is not these fixes' alone.

None of their losses is traced to a cause. At 68a820b1, none had a full table:

| seed | what is seen |
|---|---|
| 1000009001666 | After an upload of 3.9 MB on a reused socket, the server's segment is dropped as `no_flow`. The client's next one passes. |
| 7000009003430 | After a move, a UDP flow through NAT is missing, and the guest's datagram is dropped as `unconfirmed`. |
| 6000009003518 | A private TCP connection has no flow after both guests have moved. |

At fe9fce96 they are 1000009102093, 2500009103913, 3000009105826, 3500009101141, 6000009105020, 7000009102501, 8000009103473.

Seed 9101973 is a wrong answer on both commits. Its tables hold 64 flows, and were full during three quick moves. The outside had opened a UDP flow to a floating IP, which was then removed.
The guest's next answer left by source NAT, so its table counted as whole without that flow. Why the gateways' records did not bring it back is not traced. No term was drawn under a prepared binding.

Seed 6901787 gave a late change at cf8b3dca and just after ac19b3fd: a rebooted agent had applied nothing after 3 s, beside a dead relay, elections and 40% loss. It is clean at 68a820b1, perhaps only by chance.
