# 4,000 hosts on 32 cores

The control path is short: a write takes 3 to 4 ms, and on a machine with cores to spare a change is
live in 8. The p99 is set by something else. At 50,000 connections per second the machine is nearly
full, and every step of a change waits its turn for a core.

## Where the cores go

A connection is six packets, and each packet wakes two processes. A typical host has a packet every
7 ms, so there is nothing to batch, and each wake-up starts with cold caches: 28 to 37 µs, against
1.6 warm. I counted 11.8 wake-ups a connection. Of the agents' time, about two fifths is our own code
missing the cache, a third is waking and being switched in, and the rest is UDP and epoll.

## The attacks, in order

Runs are `corvale.toml` at 2,400 hosts on 20 cores unless said. Other work shared the machine, and
four runs of one build gave a p99 of 25 to 50 ms, so small differences in p99 mean nothing.

| attack | result | kept |
|---|---|---|
| rings to the guests ([packet-io](packet-io.md)) | 449 to 425 µs a connection; generator 3.1 to 2.4 cores | yes |
| a generator thread for each 3,000 connections/s, not 7,000 | its lag p99 from 4.5 s to 2 ms, with the rings | yes |
| busy hosts first, and a pace for the rest ([distribution](distribution.md)) | not separated | yes |
| the coordinator's timer, which fired 1.3 ms late | lab error removed; no gain in Meshgate | yes |
| busy agents nap for 500 µs; guests tick at 500 µs; slow lane 160 to 200 ms (db9f2c3) | 463 to 436 µs in one pair; in 12 pairs on other machines no clear gain for agents, generator -18%; set-up's median 2.0 to 2.8 ms | yes |
| fewer pages a packet ([cold-packets](cold-packets.md)) | -4 to -5% | yes |
| `SCHED_BATCH` for hosts | 455 to 414 µs in one pair, 414 to 449 in the next; -8% side by side in one run | yes |
| control plane and guests 19 nice levels above hosts, not 10 (d051604) | at 4,000 hosts, generator's lag p99 from 60-350 ms to 0.7 | yes |
| a fifth of the cores reserved for the guests | p99 36 and 27 ms, against 33 and 23 | no |
| short scheduler slices for all but hosts | p99 93 and 44 ms | no |
| `SCHED_IDLE` for hosts (1,000 hosts, 8 cores) | p99 2.5 to 13 s | no |
| slow lane backs off when agents are slow ([distribution](distribution.md)) | no gain shown | no |

My wrong guesses: that rings would remove wake-ups (they remove only system calls); that `SCHED_IDLE`
would make hosts yield and no more (the kernel stacks them on one core); and, for four runs, that I was
comparing scheduler settings, when my script had failed to apply any. Those four are the noise figure above.

I did not let guests hold back their FIN and last ACK to save wake-ups. That would have changed the
load to suit the system.

The wider gap in priority is no clear win. On a slower machine that was full, it tripled the median time
to effect in three alternated pairs (123-181 ms to 497-515): the guests kept up, and the hosts starved.
I kept it, for crowded machines only, because 3,000 moves at once needed it to stay inside 3 s.

## Two stalls that were not about the average

**Every host rebuilt an index at once.** Two runs collapsed in the same second, the 38th, with hosts at
17.7 cores against 14.5 around it. The largest tenant had just passed 14,336 ports, seven eighths of a
hash table, on 4,000 hosts together. Each host now draws its own load factor (3033576, c073688). The p99
was 295 and 610 ms before, and 132, 132 and 1,352 after; the last on a slower machine.

**Busy hosts starved.** A scheduler shares a core equally, so a host with a thousand times another's
packets fell seconds behind. The launcher now raises any host that uses 3% of a core (195cf07). First
try went from 99.09% to 99.83%, in one run each.

## What overload found

A machine or a link that is full delays packets by seconds, which no test had done. It showed three ways
for a connection to change its translation. Each is fixed and has a test or, for the first, a rule.

- A full ring overflowed to the UDP socket, so new frames overtook old ones (bb7249c).
- A stalled guest repeats its SYN and then reads the answer to the first, after that flow has been
  replaced. Its ACK is now dropped and the new flow forgotten (8d7cb4a).
- A copy of a SYN that arrives after the peer's FIN opened a new flow with a new port (61e06a2). One
  connection in `relay-loss.toml` changed its port just before its FIN, with no overload. This is the
  only way that I found for that to happen, but I did not find where its second SYN came from.

## Next

Only fewer wake-ups would change the picture. A guest that answers within microseconds would let a host
take the answer in the same wake-up, saving five of twelve. By my arithmetic the spinning eats most of
that, and a first try cost 9% more. The other idea is to prefetch an agent's few hot pages together on
waking, so that their misses overlap. That was [tried later](prefetching.md).
