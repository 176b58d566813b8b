# The benchmark: one plan, one coordinator, many machines

`meshgate bench` must work on one machine and on 1,000, most with one core, and must not flatter
what it measures. This is `crates/lab/workload` and `crates/lab/bench`. The guests and the oracle
are in [oracle.md](oracle.md). Moves, the measure and the layout have since changed: see
[time-to-effect](time-to-effect.md) and [many-machines](many-machines.md).

The designs below were argued, not built twice. All figures come from a 32-core machine that others
were using, with a load average of 100 to 450. They show that things work, not how fast.

## How machines agree on what happens

- **Draw changes as the run goes, and send them out.** Simple for the writer. But a prober must
  have its connection open before a move, and the oracle must know what each change means. Every
  change would have to be described to everyone, ahead of time.
- **Work it all out from the seed on each machine.** Chosen. The plan holds every address, change,
  prober and random victim. The link then carries a change's number and a time.

The planner's tests, with a full-size plan of 90,000 VMs among them, take 0.3 s. A second gain came
later: with the whole timeline known, a prober can be a VM that is not about to move.

The price is that a plan cannot react. When a churn deletion is refused, the boot that was to take
its address is skipped, and `changes_skipped` counts it. At first such boots were sent anyway, and
got 409s: 6 in one run of `control-faults`. They would have hidden a real wrong refusal.

Two things cannot be planned: who leads the store, and which hosts are busiest. The coordinator
observes them 300 ms before the fault and says what it saw. Each machine then hits its own.

## Who calls the API

- **Each machine, for its own VMs.** No hop between an answer and the VM. But changes that wait for
  each other lie on different machines, everyone must hear of every change, and no one has the whole
  history. That is all-to-all.
- **One coordinator.** Chosen. An answer takes one more hop to reach a VM on another machine, and
  that hop counts against Meshgate. Machine 0's own guests are told by a function call.

A generator hears at once of the changes that its guests wait for, and of the rest every 100 ms.

## Reading the clock

Each machine takes the quickest of 32 round trips to the coordinator, before the run and after it.
The reported error is twice the worst machine's half round trip plus drift. With 24 processes on
loopback addresses it was 0.1 ms. Real machines will give more.

## Choices that the format leaves open

Where we could choose, we tried to take the stricter reading.

- A change is timed from when it was due, also when it had to wait for an outage or for the change
  before it. So a run with faults has a p99 of seconds: 20 s for a boot behind a lost majority.
- Apply time covers all three writes of a move, though no packet waits for two of them. Its median is
  therefore about the relays' merge period, 150 ms, even on an idle fleet.
- Control bytes include heartbeats. CPU includes etcd, and is divided by completed connections only.
- A refused write is retried under a new idempotency key. Under the old one, a refused write that
  did take effect would be replayed as a success, and `refused_but_applied` could not fire.
- A process that dies unasked fails the run.

One choice helps Meshgate: a binding is prepared 500 ms before it is activated. Nova takes longer,
as it copies the VM's memory in between. `bounce` with a shorter period has no such lead.

## What went wrong

- **Floating IPs collided with routers.** The plan takes its addresses from the top of the pool.
  We guessed that the API hands out the lowest free address. It draws at random, and the first
  run passed by luck. The loader now narrows the pool first (3ed79c6).
- **The generator and the gateways starved.** They had the same priority as hundreds of hosts. The
  first run's generator was 721 ms late at p99. Later, `corvale-faults --scale 0.05` on 24 processes
  had 22,128 connections wrongly dropped and a first try of 78.6%, the first cases all through gateways.
  Both now go first, as the control plane does (49f1e16, 4fa2d95). The next run had none dropped and 98.3%, with 3
  connections broken by answers that took over 3 s. That is one run each, with other fixes between
  them, and we did not measure what the generator's priority alone is worth.
- **Priority does not protect against other users of the machine.** With autogroup scheduling a whole cluster gets
  the share of one compiler in another terminal. Four clusters beside other work ran up to 55 s late, and showed
  thousands of violations. The report warns when the generator lags; believe the warning.
