# Moving a VM's connections

**The problem.** One host at a time may translate for a port. Messages are lost, either host may die
or be cut off at any step, and the VM may move again before its flows have. A prepared move may cost
20 ms, with up to 100,000 flows.

## The new host pulls

If the old host pushed, it would need the control plane to tell it where, and a state machine of its
own. With pulls it only answers, and the pull is the freeze. Flows are named by their slots in the
old table, and a chunk describes a range of slots completely. So a repeat changes nothing, a gap is
asked for again, and a flow that closed needs no tombstone. A small move takes three messages after
the activation. A connection that does not move takes none.

A packet renews its flow's timer only once a sixteenth of it has run. Otherwise every busy flow would
count as changed, and the last round would be as long as the first.

| 100,000 flows, both hosts on one thread, busy machine | frozen for |
|---|---|
| copy ahead into memory, fill the table at the freeze (c40a837) | 30 to 34 ms |
| copy ahead straight into the table (ae9a01f) | 6.9 to 7.5 ms |

The whole copy takes 50 to 67 ms, which is what a move without a prepared binding waits. The figures
are from `cargo bench -p meshgate-datapath` and leave out the network.

## What the VM sent before it left

The old host may read those frames after the freeze. Passing them to the new host is simplest, but a
frame for a VM on the old host would then cross it twice. So for one second the old host still
serves them, and sends on any flow that they change. Only a frame that needs a new translation is
passed to the new host.

## A silent old host and the spare range

The design has the new host turn to the spare range after 500 ms. But the silent host may have lost
its disk and be using that same spare. So the new host asks for two rotations, and uses the second
spare. The price: if the store is down as well, that VM gets no new source NAT until either returns.

## What random faults found

`tests/host/chaos.rs` moves two VMs among four hosts under traffic, with kills, pauses, cuts, lost
disks and lost, doubled and reordered state messages. The hand-written cases all passed before it
found these. Each fix was in the datapath; the seeds are those of that time.

| seed | what happened | fix |
|---|---|---|
| 33 | A to B to A with B silent, then on to C. A had nothing left under its first generation, so C concluded that the state was lost. | A host says which earlier binding its flows cover. |
| 2929 | A host got old config for a port that had left it, and took it for one that had never run. A UDP flow was **mistranslated**. (The cause was reasoned out, and the fix cleared the seed.) | The witness remembers the last 60 ports to leave. |
| 3376 | The first fix covered only bindings without lost state. With it, the asker went on to an older host that had missed its "done", and trusted that copy. **Mistranslated.** | A cover says whether it had doubts. |

One more came from `migrations.toml` on a starved machine: with a move every 50 ms and a host one
second late, the four bindings that a port remembered no longer reached the host with the flows, and
299 connections broke. A port now remembers 64. Beyond that its state counts as lost.

## Gateway liveness

Probing all the time would be 4,000 hosts times 16 gateways. Instead any packet from a gateway is
evidence, and a host probes only after 60 ms without an answer from any. The first version then
probed three gateways every 60 ms. By arithmetic, busy gateways would have drawn up to 200,000 probes
a second, so the wait now grows with the probes' own round trip.

At first a host that was idle when its gateway died lost one packet. Sending it and then again
elsewhere would make two copies, if the gateway was only paused. So a host that has heard no gateway
for 800 ms now probes first, and holds the packet. That adds a round trip to a quiet host's first
connection, and at most one probe every 800 ms while gateways answer.

`gateways.toml` with 200 quiet hosts (150 connections a second, none standing) and 16 gateways, of
which up to 8 die at once. One run each:

| | first tries that worked | set-up p99, ms | probes |
|---|---|---|---|
| send at once | 98.86% | 205 | 764 |
| probe first; then two more gateways at a time | 99.81% | 61 | 2,760 |
| then four at a time | 100% | 62 | 3,118 |

## Two drops that `reuse.toml` found

At scale 0.05 and commit e4b1024, seeds 1 and 5 had 4 and 2 connections `wrongly_dropped`.

**A gateway that was cut off kept its traffic.** It did not know a VM's new public address, yet it
answered probes, so nobody left it. We weighed three cures and built only the last. It could tell the
host that it is behind, but that does nothing for replies from the outside. It could pass what it
refuses to another gateway, but with a moving VM that makes three tunnels. Or it can stop answering
probes while it has no relay and another gateway says that it has one. That needs no change in hosts,
copies no packet, and leaves all gateways serving when the whole control plane is down. The price is
that the connected gateways carry everything.

**A VM that had never run was treated as one whose flows were lost.** It was booted on a host that was
cut off, and then moved. We thought that 14375ce had cured this, by letting that host answer. But
"I have nothing" from the only earlier host counted as a loss, which bars new UDP for 30 s. Now the bar
is lifted if every host that the VM ever had says so, unless a restore came in between. A host without
a witness never says so. The ranges still turn over, because a host forgets unclaimed flows after 10
minutes and TCP lives longer.

Both seeds then passed, on a busy machine.
