# Getting a change to 4,000 hosts

The largest tenant is on every host, and so are the next two. Telling one host costs about 100 µs:
30 in the relay and 65 in the agent, most of it being woken with cold caches (`perf`, 1,000 hosts).
So one change to such a tenant costs 400 core-milliseconds, and Corvale makes over a hundred a second.
Sending faster cannot fix that. The question is who needs a change *now*.

## One batch, and only "when"

A batch holds everything that its agent lacks, as of one store revision. A later entry overrides an
earlier one, so merging is concatenation and each object is encoded once. The relay then has one
decision, when to serve each agent, and a wrong answer costs time but never correctness.

I considered a queue of frames for each agent, with priorities. Tenants would then be at different
revisions on one host, and "who has applied what" would be a table instead of one number.

## Placement: push to all, or a fast lane

| | how |
|---|---|
| push | every move, boot and deletion goes to all of the tenant's hosts at once |
| lanes | at once to the VM's own hosts, the gateways and hosts that ask; to the rest at their next turn |

A host asks when its traffic shows that it is behind: a VM calls an address that no port has, or a
peer with a newer version sends something that it cannot judge. The relay remembers the request for a
second, so asking before the change arrives works too. Nothing waits for the answer. Andromeda's
on-demand lookups caused an outage; here a lost request only means the slow lane.

Both on one build (0084a02; push was a flag until 9037baa removed it), alternately: `corvale.toml`
at 2,400 hosts and 30,000 connections/s for 16 s, on 20 cores beside other work.

| | push | lanes |
|---|---|---|
| time to effect, p99, ms | 77, 34 | 30, 16 |
| set-up, p99, ms | 34, 9.7 | 8.4, 5.0 |
| relays, cores | 0.99, 1.01 | 0.63, 0.61 |
| hosts, cores | 10.4, 9.7 | 9.6, 8.8 |
| apply time, median, ms | 85, 71 | 198, 198 |
| apply time, p99, ms | 203, 202 | 205, 203 |

Lanes won on all but the median apply time. Those runs ended before the boot storm. With it, on a
saturated machine at 4,000 hosts (3ed79c6, three runs each), push had an apply p99 of 1.2 to 5.4 s and
broke the 3 s in two runs; lanes had 0.24 to 0.94 s.

Each agent has its own turn on a wheel. One timer for each change would wake the whole fleet in the
same millisecond. The period was 160 ms and is now 200, which apply time's target of 250 allows.

## Policy: busy hosts first

This was [removed later](pacing.md).

A host cannot notice that it allows too much, so a rule or route edit cannot wait to be asked for. At
first it went to all hosts at once. On one machine that burst takes every core for tens of
milliseconds, and everything else queues behind it.

The harm of telling a host late is the verdicts that it makes meanwhile. So a host that judges two of
a tenant's new connections within 5 ms says that it is busy, and goes first for the next second. The
rest follow at `--sends-per-s`: within 125 ms when 4,000 hosts share 32 cores, and within 5 ms at the
default, for machines of their own (2f2b491).

The benchmark's probers call every 2 ms, so they count as busy, as any client that retries would.
**Time to effect therefore shows what a busy host sees. Apply time shows the quietest.**

My one comparison of paced with unpaced was on five 8-core machines whose hosts took back up to a
tenth of their CPU time. Its results followed that theft and not the option, so I cannot give the gain
of pacing alone. In the one undisturbed run of each, p99 was 16 against 65 ms for rules and 28 against
105 for routes; they ran on different machines. I later halved the pace (22066dd), because the slowest
changes of a run, moves included, fell on the moments of a large tenant's edits.

## 3,000 moves at once broke the 3 s

With strict priority, apply time reached 3.4 s. The relays were getting a third of a core each, and
urgent sends kept the slow lane from ever being served. Now one send in three is the slow lane's, and
the launcher ranks the control plane further above the hosts (d051604). The same run then gave 0.95 s.
I made both changes together, so I do not know their shares.

## Backing off lost

The slow lane takes perhaps a seventh of a loaded machine. So I had relays watch how long confirmations
took, and fall back to the heartbeat's 600 ms when they were slow (88f233f, removed in cc973a5). In its
one run the relays went from 1.33 to 1.02 cores, but staler hosts asked for the fast lane more often,
apply time's median went from 200 to 550 ms, and time to effect was worse. The machine was also slower
during that run, so "no gain shown" is all that I can say.

## Finding a live relay

Failing over must fit in 3 s, and half the relays may be frozen, so that a TCP connection succeeds and
then hangs. Racing TLS handshakes would multiply the load just when a fleet reconnects. Agents send
24-byte UDP beacons instead, and connect once. `sync/timing.rs` adds the timers up at compile time.

- My first version asked 12 relays, then 4. With half of 16 stale, a second look could miss every
  fresh one (seed 33 of the seeker's test). Now it asks more than half, and always the fresher one again.
- The simulator found three more faults in the seeker; see [simulator](simulator.md).
- I first let a host with no memory take any relay's copy, to ride out an outage. The simulator showed
  that a stale copy hides VMs that are running there, whose connections then get a second translation.
  It now waits for the leader's word (0084a02).

## Not done

Agents confirm every batch. Confirming every third would save about 0.3 of 32 cores by my estimate,
and delay `ACTIVE`. I did not build it.
