# Taking control work off the packet thread

## The problem

The agent was one thread, because 4,000 emulated agents share a machine. A real host paid for that.
Its packets waited for TLS, for the config log and its checkpoints, and for every operator. A scrape read
every flow, and a `flows` query read them all twice. A client that kept sending queries was served until
it stopped. With 896,000 flows, pings through a host that was being queried had a p99 of 13 to 69 ms.

An emulated host had to stay one thread, and cost no more. Three orderings had to stay too: config is
logged before it is used, confirmed only after it is applied, and applied before waiting tunnel packets.

## The options

Only the last was built. The first two were rejected on reasoning, not on numbers.

| option | for | against |
|---|---|---|
| A lock around the datapath | the least code | packets wait whenever the control thread loses its CPU while it holds the lock; it does not extend to several workers |
| Queues both ways, and nobody waits | the control thread never blocks | every confirmation, resumption and gateway's "synced" needs state for config that is logged and not yet applied, and the queue needs a limit |
| **The control thread sends one job and waits for it** | log, apply and confirm stay three consecutive lines; the queue's length is one; inline, the job is a function call | config and queries each take a round trip between threads |

So the seam is a trait with two methods, `apply` and `inspect` (`agent/src/worker.rs`). Several workers
need another implementation of it, which sends a job to each and waits for all.

Waiting has a second use. If the packet thread hangs, `/healthz` hangs and confirmations stop, as before.

## What it gave

`sudo benchmarks/one-host/run.py --parts interference`: a real guest pings every millisecond through an
agent with 700,000 to 896,000 flows. Ping times in ms, as p99 / max. The agents had two cores, shared with
low-priority builds on a busy machine. "Before" is e3e07a2. "After" also has conntrack's running counters,
which are what made a scrape cheap.

| build | load average | quiet | scrapes | `flows` queries | adding 60,000 ports, with two checkpoints |
|---|---|---|---|---|---|
| before | 87 | 4.2 / 48 | 47 / 68 | 69 / 112 | 45 / 291 |
| after | 100 | 3.0 / 17 | 3.0 / 17 | 7.8 / 14 | 12 / 44 |
| before | 80 | 0.20 / 5.9 | 21 / 37 | 27 / 44 | 0.57 / 13 |
| after | 65 | 0.11 / 3.9 | 0.10 / 0.36 | 0.31 / 5.2 | 5.2 / 16 |
| before | 45 | 0.11 / 0.46 | 1.6 / 8.0 | 13 / 23 | 0.48 / 31 |
| after | 54 | 0.10 / 0.39 | 0.28 / 5.7 | 0.57 / 6.8 | 0.58 / 11 |

Scrapes and listings no longer stand out much from a quiet agent. **For checkpoints these runs show no
clear gain:** one pair is worse. The largest log here is about 3 MB, and the same phase applies 60,000 ports,
which is still the packet thread's work. The clear evidence for the disk is a test
(`cli/tests/linux/control_thread.rs`): while a write hangs for good, the host goes on forwarding.

An emulated agent, by `benchmarks/compare-agents.py` with 100 hosts:

| step | load average | CPU per packet | private memory |
|---|---|---|---|
| the two loops | 94 to 113 | 32.3 to 32.1 us | 512 to 508 KiB |
| paging and `prometheus-client` | 45 | 30.5 to 30.8 us | 540 to 536 KiB |

## Metrics

A metric used to be spelled where it was counted, where it was reported, and in a table of help texts.
Now its name, kind and help are in one line beside its value. The library's own counters are atomics in
a registry that lives for ever, which every emulated agent would carry. So the datapath keeps plain
integers, and a scrape builds a registry around a copy of them.

## What went wrong

- **The first figures flattered the old agent.** `ping -i 0.001` slows down while a reply is late, so it sent
  3,400 of 5,000 pings and missed most of each stall. A preload keeps its rate.
- **The next figures showed almost nothing.** With the cluster and the agents on the same four cores, at
  load averages of 58 to 109, p99 during listings was 21, 41 and 71 ms before and 24, 31 and 87 after. A
  quiet agent reached 30 ms. The benchmark now gives the agents cores of their own, and so should a real host.
- **A second thread makes "now" later than it was.** A host takes a relay's batch as proof that it lacks no
  change up to that moment. Packets now pass while the batch is being logged, so a guest may reappear in
  between. The proof therefore dates from when the batch was read, not from when it was applied.

## What is left

- Updates are decoded and put into the tables on the packet thread, so a large snapshot still holds up
  packets. Building tables on the control thread and publishing them belongs with several workers.
- On a real host, "config before tunnel packets" covers config that has been logged. A packet that overtakes
  config which is still being logged is held, like one that overtakes it on the network.
- A checkpoint still delays the next change, and any operator, because they share the control thread.
