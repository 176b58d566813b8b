# Splitting the host into stages and state machines

## The problem

`Host` was one object with 87 methods in 14 files, all sharing 16 fields. Sixteen of the methods were
mutually recursive: a packet could be a state message, which changed a port's phase, which retried
held packets, inside the same call. A frame for a VM on the same host was delivered from a closure
inside the sender's rewrite. No bug was traced to that. But every new stage would have had to be
re-entrant, and several workers per host, IPv6, local services and a load balancer all add stages.
The migration's import was a side effect of `filter(..).count() > 0`.

## What was built

- **Stages** (`host/egress.rs`, `ingress.rs`, `control.rs`, `services.rs`) take a read-only view, and
  return a `Verdict` and a list of side effects.
- **One loop** (`host/worker.rs`) carries them out. Retried packets go to a bounded work queue.
- **State machines** (`ports/`, `migration/`) take an event and return effects. Their invariants are
  `debug_assert!`s, and the simulator's profile now has those on.
- Hosts and gateways share the pending queue, the fragment table and the counters.

## The choices

**The machines write the flow table and the ownership record themselves.** Returning those writes as
effects too would be purer. But their order decides what a restart finds, and an import needs to know
which flows found no room. Both would have been spread over the machine and its caller.

**A local delivery goes round the loop in its own buffer.** Queueing it would cost a copy and an
allocation for every packet between two VMs of one host. Only its fragments are queued.

**The work queue is not first in, first out.** What a packet releases goes before the packets behind it,
as it did when that was a call. Otherwise a datagram's fragments would fall behind later packets.

**Stages are functions in a fixed order, not a list of trait objects.** A new local service is a match
arm in `host/egress.rs`, and a new stage is a call in `pipeline/`. Neither touches the loop.

## Is the behaviour the same?

The simulator repeats a run exactly, so the same seeds were run before and after (4ce2615 and its parent).
Of 1,000 seeds, 973 ended with the same count of every event. We read the first difference in 21 of the
other 27. They were of two kinds, and both come from retrying packets after the config is applied:

- The outputs of one call come in another order.
- A held packet for another local port is now delivered. Before, its sender became active first and
  retried it at once, and it was dropped as `not_here` because its receiver had yet to be reconciled.

Three limits changed. A gateway's fragment table forgets its oldest entry, where it used to forget
whichever had the same hash. A host can have 4,094 ports, not 3,273. A gateway's pending queues count each
packet's overhead against their 2 MiB.

## The cost

Instructions are from valgrind, over the 680,000 packets of `cargo bench -p meshgate-datapath`. Times
are the least of five alternating runs, as the mean over twelve kinds of TCP segment, at a load average
of about 50.

| | instructions per packet | ns per packet | memory for 29,000 ports |
|---|---|---|---|
| before | | 571 | 2,240 KiB |
| the first version (4ce2615) | 526 more | 649 | 2,244 KiB |
| verdicts built in place (65c3c44) | 524 fewer than its parent | 551 | 2,240 KiB |

We had guessed that plain data would be free. It was 14% slower. An action holds a flow, a rewrite and a
tunnel header, and it was moved from a `Result` of an `Option` into a verdict, and then passed on by
value. Now a stage builds the verdict where it returns it, and the loop borrows it.

A move of 100,000 flows froze its VM for 10 to 15 ms after the split, against 7 before. We first blamed the
new encoding and then the allocator, and measured that it was neither. The end of an import read every
flow although it already had its answer, and the export's chain of iterator adapters had stopped being
inlined. With a plain loop it is 4.7 to 7.9 ms in five runs, beside 6.6 to 7.1 before.

## State messages

Messages between agents, and a port's record in the rollback guard, went from postcard to the
[schema](../docs/schema.proto) that the store uses, so that a release can add to them. An unknown
message is ignored. Keys and lengths cost room:

| | postcard | schema |
|---|---|---|
| flows in a migration's datagram | 18 | 16 |
| translations in a gateway's report | 28 | 21 |
| bytes per port in the rollback guard | 320 | 512, with room to grow |

Tests build the largest chunk and the largest report, and check that each fits a 1,500-byte underlay.

## What we found on the way

**The fuzzer's hosts had no ports.** Their rollback guard was too small to hold one, so no fuzzed frame
had ever reached a local port. We saw it only when resizing that file. With room for ports, the replay
test at once broke an invariant of the flow counters: a damaged clock in the guard did not fit a flow's
40 bits. Such a guard is now refused. 8,000 mutations of each seed then found nothing more.

**One mutant survived 300 seeds:** a host that does not ask for an unknown tenant when it is pulled
from. It now has a test of its own, which a pure stage made a few lines long.

## What several workers will need

A stage reads only a `HostView`, so it can run on any thread. The `Worker` still owns the config, the
ports and the whole flow table. To shard it, the config becomes a shared snapshot, and each worker keeps
its own flows, fragments, queues and output. The side effects that change a port or the config
(`Port`, `Pull`, `FollowMove`, and `tunnel::learn`) become messages to one owner, and an export then has
to read every shard. The gateway has not been split into stages: it has no cycle, and no state machine per port.

## The whole reshaping, at 4,000 hosts

`bin/meshgate bench workloads/corvale.toml --set traffic.connections_per_s=20000`, alternately on a 32-vCPU EPYC that ran
nothing else. Between the two commits lie the schema, this split, the flow key, the lab's move, the agent's two loops,
and about 25 bug fixes. The second column is the time for which the hypervisor kept the machine's CPUs waiting.

| commit | CPUs waited, s | verdict | CPU per connection, µs | agent's PSS, MiB | first try | effect p99, ms |
|---|---|---|---|---|---|---|
| d9bf39e | 5 | passed | 978 | 2.88 | 99.997% | 134 |
| | 7 | passed | 994 | 2.79 | 100.000% | 124 |
| | 5 | passed | 977 | 2.81 | 100.000% | 109 |
| 24e5b5d | 20 | passed | 1,055 | 2.88 | 99.910% | 283 |
| | 4 | passed | 1,013 | 2.99 | 99.984% | 120 |
| | 187 | invalid | 1,074 | 2.98 | 99.546% | 974 |

**The aim of staying within 5% is not shown.** The medians are 8% dearer in CPU and 6% in memory. The one run of the new
code that was as undisturbed as the old ones was 3.6% dearer. That run also had a lower first try than any of the old code,
with no violation, and the cause has not been looked for. The linker script that was dropped was worth about 2%.
