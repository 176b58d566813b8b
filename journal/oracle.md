# The oracle and the traffic generator

The benchmark must judge every frame of 250,000 connections a second, on up to 1,000 machines,
while it shares its cores with the agents that it measures. This is `crates/lab/guests`.

The choices below were argued, not built twice, unless they give measurements.

## Who judges a frame

The two ends of a connection are often on different machines.

- **Log every frame and join the logs afterwards.** Simple to trust. But 1.6 million frames a
  second for 75 s, at 32 bytes at each end, is 7.7 GB. Result files must be small.
- **Ask the sender.** That is traffic between all machines, about as much as the load itself.
- **Put the question in the frame.** Chosen. A 36-byte mark names the caller, the callee, the
  caller's own port, the address dialled, the turn, the time and a serial. It is an experimental
  TCP option, so a SYN carries it and NAT leaves it alone. In UDP it starts the payload.

A duplicate is a repeated serial. Serials count frames from one thread to another, so they are
dense, and remembering one costs a bit.

The answering end keeps no state: its sequence numbers follow from those that it is sent. A test
follows them as a strict middlebox would, through long messages and losses. The price is that a
callee never retransmits by itself. The caller asks again, at about the moment that it would have.

## What is lawful

A host may hold any version from 3 s ago to the newest sent. The oracle keeps no versions. A call
depends on at most four subjects: its two VMs, a rule, and a route or a floating IP. Each has a
short history of changes, and a verdict walks only those.

This is a little more lenient than whole versions: it accepts a rule from one lawful version with
a VM from another. Order is checked apart, by probes and by the agents' apply logs.

One rule is stricter than the 3 s. Once a floating IP has a new owner, reaching the former one is
a leak, however stale a gateway may lawfully be.

## Facts come late

The conductor tells most players about a change up to 100 ms after it happened. A verdict on facts
that are incomplete would be wrong both ways. So guests only report what they saw, and the oracle
holds each report until the conductor says that everything up to then has been told.

Most frames need not wait. The sender sets one bit when it knows that the call is allowed. It does
so only while no fact that it has yet to hear can be 3 s old, so the bit cannot be wrong.

Every connection waits for its verdict, the successful ones too. Excusing only the failures would
be cheaper, but it would leave the lucky ones in the share that worked at the first try.

## Where FORMAT.md is silent, the reading that cannot flatter

- **A move** has taken effect when the VM answers a request that its *new* host delivered. An
  answer to a frame that was queued at the old host proves only half of the path.
- **A frame that the old host delivers after the VM has left** is lost, and counted.
- **A probe that must fail** counts from when its control is answered, not from when it was sent.
  If its own answer comes late, probing goes on.
- **First try** includes the close. A retransmitted FIN is a failure.
- **A broken connection** is 3 s of silence from any transmission. So a fault excuses its own time
  but not the silence after it, and a guest's back-off is not blamed on the network.
- **Both ends use ARP.** A callee could answer to the MAC that it was called from, but Linux does
  not, and that would hide a host that has not heard of a new VM.

## The traffic

Each host and each outside server is a Poisson stream with its own seed, and each connection draws
from a generator of its own. So any number of threads offer the same connections; a test checks
it. `max_vm_connections_per_s` lowers weights until each VM's *expected* rate fits. A count of real
arrivals would need every machine to talk to every other. So a VM at the cap is above it in half
of all seconds, by Poisson noise: about 1.6% at 4,000 a second.

## Can the checks fail?

The tests run whole workloads in virtual time against a stand-in for the cluster. A sound one must
score no violation, and times to effect must match the delay that it was given. Then it is broken
in one way at a time, and exactly the right violation must appear.

That found one flattering mistake. A floating IP is released just before its VM is deleted. The
deleted VM stopped answering, which looked like the release taking effect in 3 ms when the
stand-in took 10. Such probes are now void.

The real cluster showed two more. In `corvale-faults.toml` a VM moved to a host that was cut off.
A connection's last retransmission came 30 ms after the cut was to end, before the host had caught
up, and the oracle called that 3 s of silence. The host lawfully lacked the move, so one such drop
no longer counts. Looking at it showed the worse mistake: a guest gave up after 10 s, so a fault of
20 s hid any connection that it broke for good. Established TCP connections now start over until
the fault has ended, and must then work.

## What the generator costs

At `corvale.toml --scale 0.05` the first version took 1.2 cores, or 98 µs a connection. `perf` on
its threads gave 15% to its own code, oracle included; 36% to waking agents, inside `sendmmsg`; and
15% to being put to sleep and woken. So a timer wheel would gain nothing: the binary heap is 1%.

Two ways to wait were built (`0c663f9` has both). *Wake* sleeps on the socket. *Tick* sleeps to
the next 250 µs (500 since db9f2c3) while frames keep coming, so agents need not wake it. Each pair ran side by side
for 15 s, on a machine that other work was overloading, more with each pair.

| pair | generator cores, wake / tick | Meshgate's µs a connection | set-up p50, ms |
|---|---|---|---|
| 1 | 1.22 / 0.97 | 305 / 292 | 1.2 / 2.0 |
| 2 | 0.79 / 0.72 | 234 / 232 | 32 / 24 |
| 3 | 0.65 / 0.62 | 223 / 219 | 401 / 188 |

Tick stays, because the main job is short of CPU. It adds up to 0.25 ms each time that a guest
reads a frame, and every reported time includes that. Three pairs run one after the other were too
noisy to tell the two apart. Waking the agents is the larger cost, and only another transport can
remove it: `player/udp.rs` is the one file to replace.

A starved generator makes false violations. At a load average of 870 its threads stalled for 13 s
and more, and it counted 1,906 broken connections. The oracle does not excuse its own stalls, since
that could hide real ones. Read `generator_lag_p99_ms` and `socket_drops` before any other figure.

## Known gaps

- "Past a documented quota" is not an excuse here. Such drops count as `wrongly_dropped`.
- A copy delivered to the wrong VM on another thread is judged as misdelivered, not as a duplicate.
