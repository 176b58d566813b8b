# A first packet without a handshake

**The problem.** A receiver held a new session's packets until their sender had answered a challenge, since only that showed that no earlier process had taken
them. Sessions ended after 2 s, or 30 s among many peers. At 4,000 hosts that was 20,000 handshake packets a second beside 142,000 of data, and a round trip
more for nearly every VM's first packet. The rules had grown a case for each bug: bursts, tickets, lapses, doubts and a record of arrivals. The replay window was
64 packets, which two receive queues overrun.

## The options

| option | a first contact | what is wrong with it |
|---|---|---|
| Sessions that never end | one round trip | After a peer's reboot each former sender loses its first packet, however long ago they last spoke. To let it in, one must trust that the sender's clock has not stood still. |
| The wall clock in each packet | free | A clock that is set back lets a recording in. |
| A starting agent greets every peer | free | 16 million handshakes at a fleet's start. |
| The receiver trusts its saved windows | one round trip | [An old copy](bugs/T20-runtime-folder-from-a-copy.md) lets a recording in, and a reboot leaves none. |
| **The store's revision as the salt** | free while the store is written | An idle or dead store leaves the handshake. |

Only the last was built. Without a write, any proof that a packet is newer than a reboot rests on somebody's clock, so the handshake cannot go altogether.

The header has no room for a revision, and a new layout would need each sender to know a stranger's release. The salt needs only to be unique, and a revision that is
later than the sender's own start is. Release 0.2.0 takes the "dated" bit for another lane, and so works as before.

**A sequence is now also a time.** That lets the receiver judge a packet's age, and what was sent since its restart, by itself. It replaced the bursts, tickets, lapses and
arrivals, and closed two known issues: packets that the underlay let go one by one came late, and a stale echo dropped packets after a reboot.
A bitmap cannot follow such leaps, so the window became a list of holes. That costs nothing for packets in order, and takes a packet that 130,000 have overtaken.

## What it costs

The model found no history in which a packet is taken twice, but for one that it was built to show. A dated session needs no answer, so after a restart the
sender knows nothing of the process before. The two witnesses are then the table and the sender's clock. If the table is overwritten in place by an old copy *and* that
clock stands still over the restart, a recording passes. The earlier rules needed a clock that both stood still and gained. The alternative was to lose the
first packet of every new session for a second after each restart.

## What it gained

2,000 hosts on 16 cores of a busy machine, `corvale` at 10,000 connections a second for 26 s, one run each.

| | before | with dates |
|---|---|---|
| packets on the underlay | 4.10 million | 3.62 million |
| a connection's set-up, p99 | 23.6 ms | 14.8 ms |
| CPU for a connection | 797 µs | 771 µs |
| time to effect, p99 | 38 ms | 50 ms |

The last row followed the writes, whose p99 was 28 and 35 ms. A round trip on one machine takes a fraction of a millisecond, so only separate machines can show that gain.

**A wrong guess:** that confirmations alone could show that a date is under 2 s old. They came every 0.8 s. Another change then made that 2 to 3 s to save CPU, and no test
noticed, since a handshake is only slower. Now confirmations show that a session is new, batches show its age, and the counter `handshakes` shows how often neither does.
That is still often: 160 hosts counted 10,181, up to two for each exchange, beside 207,000 packets. With batches a second apart, 2 s leave little slack. That cause was not confirmed.

## Where the rest of the CPU goes

| connections a second, on the same 2,000 hosts | hosts' cores | CPU for a connection | time to effect, p99 |
|---|---|---|---|
| 10,000 | 5.2 | 771 µs | 50 ms |
| 25,000 | 7.4 | 396 µs | 46 ms |
| 50,000 | 9.7 | 258 µs | 85 ms |

The last two rows are of later builds, with faster writes. The agents' profile is flat: 37% is the kernel, mostly `epoll_wait` and `sendto`, and no function of ours has 4%.
A further connection costs only 90 to 150 µs. So what is expensive is [waking with cold caches](cold-packets.md), which 2,000 agents on one machine do for nearly every packet.

## Restarts that stopped the lab

`corvale-faults` was always invalid, because its generator ran 1.4 s late. Each stall came just as a hundred hosts were started again. The launcher ran them in real time from
their first instruction, a dozen on each core, so every other host there waited while they read their config. A restarting host now uses spare time on any core for its first second.
At half scale the run went from invalid to passed, the first tries from 99.54% to 99.95%, and the p99 of set-up from 217 ms to 14. **That gain is the lab's.** Why the generator stalled too, on its own cores, was not traced.

## A gateway's memory

A heap profile with 6,300 ports showed, for each port, 500 bytes of its own record, 140 in the index of claims, 125 of rules, and about 150 else. Reading the file of fences at
the start made its 6 MiB resident too. Boxing what few ports have, growing the index by eighths, and reading only the fences in use take off about 110 bytes a port and those 6 MiB.
At 45,000 ports the largest agent then had 43 MiB in `corvale-failover`, where it had had 49 to 56 in the other two workloads.
50 MiB for 90,000 ports would need packed rows, as hosts have.

## At 4,000 hosts

Dated sessions by themselves, 6597481c against its parent, in turn on a quiet machine: `corvale` at 20,000 connections a second, seed 907. All six runs passed.
The machine's hypervisor took CPU from the very first.

| | before | after |
|---|---|---|
| time to effect, p99, ms | 221, 74, 64 | 93, 57, 50 |
| a connection's set-up, p99, ms | 102, 43, 38 | 41, 31, 31 |
| µs of CPU a connection | 1,094, 954, 933 | 937, 876, 884 |
| the hosts' cores | 14.4, 12.3, 12.2 | 12.0, 10.8, 11.3 |

Only the hosts' cores lie outside the earlier range in every run.
