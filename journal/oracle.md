# The oracle and the traffic generator

The benchmark must judge every frame of 250,000 connections per second, on up to 1,000 machines,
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

## What is permitted

A host may hold any version from 3 s ago to the newest sent. The oracle keeps no versions. A call
depends on a few subjects: its two VMs, a rule and their groups, and a route or a floating IP. Each has a
short history of changes, and a verdict walks only those.

This is a little more lenient than whole versions: it accepts a rule from one permitted version with
a VM from another. Order is checked apart, by probes and by the agents' apply logs.

One rule is stricter than the 3 s. Once another tenant has a floating IP, reaching the former holder is
a leak, however stale a gateway may legitimately be.

## Facts come late

The coordinator tells most generators about a change up to 100 ms after it happened. A verdict on facts
that are incomplete would be wrong both ways. So guests only report what they saw, and the oracle
holds each report until the coordinator says that everything up to then has been told.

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
up, and the oracle called that 3 s of silence. The host legitimately lacked the move, so one such drop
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
remove it: `generator/udp.rs` is the one file to replace.

A starved generator makes false violations. At a load average of 870 its threads stalled for 13 s
and more, and it counted 1,906 broken connections. The oracle does not excuse its own stalls, since
that could hide real ones. Read `generator_lag_p99_ms` and `socket_drops` before any other figure.

## What a review found

Someone who had not written the benchmark planted 20 bugs in the product, and 12 passed it. Among
them were "no firewall for traffic from the Internet" and "a host cut from its relay delivers
nothing". The same review got accusations out of a sound product. The verdicts were mostly right;
the load never asked the question, or an excuse was wider than its cause.
[mutants.md](mutants.md#bugs-planted-for-the-benchmark) has the results now.

### Asking more, at the same cost

Workload files that we cannot edit must get the new checks, at the rate that they name.

- **New keys, off by default.** Nothing changes for old files, and nothing is checked in them.
- **Extra traffic beside the mix.** Then 250,000 connections per second would no longer be that.
- **New kinds inside the existing shares.** Chosen. A denied call from the outside is one of the
  `denied`, a ping one of the datagram exchanges. Only changes of group come on top, one for four
  rule edits. MACs that differ need a key, since `same_addresses` promises that they do not.

Egress rules need each group's default rule deleted, and the API has no bulk delete. At full size
that is 9,000 more writes while loading, so only one tenant in four does it.

A payload of zeros hides a zeroed or swapped one. A generator seeded for each packet would cost a
multiplication for every 8 bytes, twice. We copy from a 2 KiB table at an offset that the sequence
number gives, and compare with `memcmp`.

To measure the cost without the kernel's share, one thread played `corvale.toml`'s full fleet against
the stand-in at 30,000 connections per second, and we summed its CPU time. Three pairs ran side by side,
at a load average of 250. Before these changes (a7ca4f0) a connection took 20.7, 24.2 and 21.7 µs, and after
them 22.7, 22.7 and 20.6. It had 6.31 frames before, and 6.29 after.

The first run with calls to floating IPs reported 6 loops. They were frames that went to a gateway
and came back to the same host, which is right for two VMs that share one. Such a frame makes two trips.

### TIME_WAIT

The servers follow Linux for a client without timestamps. A SYN has no room for them beside the
mark, and it is the harder case. The first run showed what the stateless servers had hidden:
`nat.toml --scale 0.02` had 5,618 connections that never opened, because the host dropped the old
ACK that would have let its guest reset the tuple. After the datapath's fix there were none.

1,481 SYNs, 1.5% of that run, still met TIME_WAIT, and that failed its limit on first try. One VM
there calls three servers hundreds of times a second, and at full size no 65,536 ports could each rest for a minute.
We could count these as failures, and fail a workload that no NAT can pass; or as successes, and
hide them. They are excused under a reason of their own, and only if no timer fired.

### Excuses

A fault used to excuse any connection that it touched, even one that never worked again. Now it
excuses a failure only if it was on at the last try. That alone would leave a hole: loss that lasts
the whole run is on at every try. So guests keep trying through pauses and loss, and loss explains
a silence only while bad luck could cause it. At 0.1% that is one round of six tries.

The first run of `migrations.toml` with that rule failed 26 connections, and those listed all died
at the FIN. At 20% loss the last ACK and three repeats of the FIN are lost about once in 300 closes,
and by the fourth repeat the host has forgotten the connection. That timeout is documented and no
data is lost, so the oracle allowed just that case. Hosts have since [learned to wait 15 s](tcp-tracking.md#the-last-ack),
and the excuse is left only for a later FIN, or a NAT port that may have been taken. [promises.md](../docs/promises.md#known-gaps) lists it.

### False accusations

`tests/accusations.rs` has each from both sides: the permitted history, and the nearest forbidden one.

| it said | because | now |
|---|---|---|
| two connections share a translation | a SYN's copy sat 4 s in a paused gateway, and was dated from its arrival | frames are dated from when they were sent |
| a translation changed (444 of 445 cases under overload) | UDP had been idle for its timeout | allowed if the timeout can have run, from the last frame's sending to this one's arrival |
| an answer went to another socket | every guest counted ports from 4096, so a deleted VM's heir had its tuple | ports are random; the heir may get it only if it has opened that tuple |
| a leak | a call for a *refused* claimant reached the address's last holder | a late change |
| 2,809 wrongly allowed | each frame behind a few late changes was counted | one for each change and host |
| 3,160 changes were late, while apply p99 was 227 ms | a probe was lost or slow | late only if no probe sent by then is answered within 5 s. If an earlier one passed, the check is repeated |
| a translation changed | a floating IP was released between two copies of a SYN | allowed for that handshake only |

We met the last one ourselves, on a starved machine. In three later runs there, the generator was
11 to 23 s late. They were invalid, with thousands of broken connections, and had no `leaked`,
`mistranslated` or `wrongly_allowed`.

The oracle first imported the datapath's timeouts. The layering test refused that, rightly: a wrong
timeout would have excused itself. It has its own copy, and a test fails when the two differ.

## Known gaps

- "Past a documented quota" is not an excuse here. Such drops count as `wrongly_dropped`.
- A copy delivered to the wrong VM on another thread is judged as misdelivered, not as a duplicate.
- Egress rules are tried only towards the outside, and a port forward keeps its port's number.
- No connection idles for longer than the run, and the check that a tunnel is encrypted reads the agent's own capture.
- Only outside servers keep TIME_WAIT. A ping's reply has `reply_bytes`, not the request's length.
- A VM that is out of NAT ports may take one from a DNS exchange that has been quiet for 5 s. If that
  was a standing connection with a longer interval, the oracle calls it `mistranslated`.
