# Giving each feature of a host its own state

**The problem.** A cache of verdicts in each worker must know everything that can change a verdict. In 0.4.0 nobody could say that.
`Executor` had 32 fields, 21 files added methods to it, and any of them could touch any field or send a packet. Forty files of `host/` imported each other in one circle.
`pass` had 165 lines. All state messages, the balancers' too, were defined in `migration/`, so the gateway and the tables imported a host's moves.

## What a feature may touch

| option | outcome |
|---|---|
| Move the `impl Executor` blocks into one folder. | Not done. It changes no access. |
| Every feature only reads, and returns all its changes as effects. | Done for the advertiser, QoS, trunks, the bridge, sightings and renewals. |
| The same for the balancers. | Rejected after reading them. A claim changes a flow and reads it back, and a chooser reads a lease that a member on the same host has just given. Deferring those would have changed a protocol that was model-checked. |
| **Such a feature changes the config, ports and flows at once, through a `Context`, and returns all else.** | Done for the monitors, claims, limits and cuts. A port's machines had that rule already. Virtual IPs get the config and the limit on hints. |

So only the executor holds the sink, the queues and the tunnel. Features and stages share one enum of effects.
Three calls needed an answer from the agent. An HTTP check is now taken as unsent until the executor reports that the proxy has it. The bridge returns its announcements and is told when they have left. QoS takes a closure that delays the frame.

`HostView` held the balancers' state, so a balancer could not be changed while it read the view. That was also what closed most of the circle. It is now two views: `HostView` for features, and `StageView` for stages, which adds the features.

## Timers

| option | outcome |
|---|---|
| A stored table that features set and stop, as quinn has. | Not built. Two deadlines follow from state that packets change (a cut flow, a gateway's silence). Each place that changes them would have to set the timer, and one that forgot would stall a feature. |
| **A `Timer` enum, with one `match` that reads each deadline and one that fires it.** | Chosen. The compiler asks for both arms, and there is nothing to keep in step. |

## Showing that nothing changed

Tests pass under many behaviours. But the simulator hashes every packet and message of a run, with its time. `--digests` prints that, and was compared for 60 seeds of each of the 14 kinds, before 97aee7ab and after d3fe16af.

831 of 840 digests were equal. The other nine had the same probes at the same instant, but the agents' turns came in another order. The new table reports an overdue deadline as "now", where the old code did so for only four of the timers,
and the simulator orders agents by that. With the old rule put back, those nine were equal too. The simpler rule was kept.
One more change was made after the comparison: the work queue is now emptied after each timer, where three of them used to share one turn.

Instructions for a packet were counted by [the method of flow-key](flow-key.md), over the benchmark's 12 warm figures. Between the same two commits each fell by 0.05% to 0.4%, which is no change.
The later commits only move code between files, and were not counted. The machine was too busy for timings.

## The order of modules

`crates/lab/tidy` reads every `crate::` and `super::` path, follows re-exports, and holds them against two lists of rows: the crate's modules, and those of `host`.
Only a dozen imports pointed up from the tables, the flows and the pipeline. Each was a type or a constant in the wrong place, and the test found two that the plan had missed.
They are folders and not crates, so that a move stays cheap while the datapath is still being redesigned. The flows' folder keeps the name `conntrack`.

The messages moved to `wire/peer`. A type's name in `docs/schema.proto` begins with its crate, so all would have been renamed, in the last release's schema too.
One line keeps the old prefix instead, and the unchanged file shows that the bytes are the same. Rules that need a flow or a timeout stay in the datapath, as extension traits.

**What is left.** `Executor` still has 27 fields, of which 14 are features. `pass` has 89 lines: the frame borrows the packet's bytes, so the steps that need one and then the other cannot be one function without parsing twice.
Packets still write the config (`learn_location`, `follow_move`, a pool's leases), and a cache of verdicts must treat those as changes.

## Deleting what spoke to 0.2.0 and 0.3.0

This came first (2bc3f4aa), and took out about 1,000 lines with their tests. It was less mechanical than it looked.

- **0.4.0 itself depends on some of those fields.** It takes a pull without `wants`, a handshake without the clock's flag, or a query without `reads_ports` for an older release's. So they are still sent.
  One field of a gateway's report was deleted because nobody read it. The schema's test showed that 0.4.0 refuses a report without it.
- **A flow of SCTP without ports cannot simply stay.** 0.4.0 keeps one beside each association, marked as cut. Without the code that kept it cut, it could come back to life, and after a rollback it would admit any ports. Such flows are now dropped when a table is opened, and when one is imported.
- **The tests' forged packets were 0.2.0's.** Their sequences kept no time, which only that release was allowed. Without it they could be dropped as late, and a test that expects a forgery to fail would pass for the wrong reason. They now keep time, and the helper asserts that.
- Two branches whose comments named 0.3.0 were also reached by today's code: an answer without evidence, and a hint that is not sure. They stay.
