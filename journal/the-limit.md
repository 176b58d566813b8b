# Counting the limit

A change on 90 machines took 70 ms at the median and 2 s at p99. That alone did not say whether Meshgate or the machines were slow: their
hypervisor took a tenth of their time, and a bare round trip took anything from 4 ms to 2.7 s. The only yardstick in the report was the p99 of all bare
round trips, which no change is made of. [TIME.md](../workloads/TIME.md) has the method that was chosen. This page has the reasons.

A limit that is too high flatters: it halves a ratio with no work. So each choice below took the shorter time.

## What to count it from

| option | why, or why not |
|---|---|
| programs that do no work, in a run of their own (`wake_floor`, `bare_hosts`) | exact on a quiet machine. But borrowed machines stall at random, so another run meets other stalls |
| a multiple of the run's p99 round trip | a move needs nine round trips side by side and an edit one with every machine, so one multiple suits neither. It cannot say whether a slow change met a stall |
| the run's median round trip | no design could reach its p99: a change whose own host was stopped for a second takes a second |
| **for each change, the round trips of the machines that it needed, at that moment** | chosen |

A first sketch did the last with a script over a dump of every time. It gave 24 and 617 ms for that run. The benchmark now does it itself, with these differences:

| the sketch | now | why |
|---|---|---|
| only the pings that a machine sent | also those that it was sent | a stopped machine sends none. They leave when it wakes and come back at once, so its own stall did not show |
| a lost ping counted as 2 s | until a later one came back | a number that was not measured raised the p99 |
| the slower end of a probe, for the news and for the probe | the news goes to the quicker end | which end decides depends on the design |
| an edit's probe needed a whole round trip after the news | half of one | probes are already on their way when a rule is applied |
| no disk, link or wake-ups | each measured in the run | on one machine the limit was next to nothing |
| could exceed the change's own time | never does | what happened was possible |
| every timed change counted once | by its weight, as in the headline | a burst is sampled more thinly |

## The disk, the link and the wake-ups

- **The sync** could have been read from etcd's own histogram. That includes whatever Meshgate makes it write, so a build with fatter transactions would have raised its own limit.
  A bare overwrite of one block takes 0.17 to 0.25 ms on the development machine.
- **The link** could have come from the trial, but runs on noisy machines skip that, and it only says whether a given rate was carried. A ping behind a train of packets measures the rate.
  The train goes to all peers, as a relay's packets do: to one peer it would measure one path, which is slower. Between loopback addresses a packet takes 5.6 to 7.5 µs, all of it the sender's CPU time.
- **A wake-up** is the CPU time of the pinging thread over the times that it woke: 13.5 to 25 µs here. For 4,000 hosts on 32 cores that makes 2 to 3 ms, where `wake_floor` takes 16 to 18.
  That program wakes 4,000 processes with cold caches over TCP, and one warm thread does not. **So on one machine the limit is several times too low,** which is the safe side.
  Use the floors in [performance.md](../docs/performance.md) there.
- The link and the wake-ups overlap, so the limit takes the longer of the two and not their sum.

## Where the times inside Meshgate come from

| option | why, or why not |
|---|---|
| an environment variable that makes every process append stamps to a file | the sketch. Nobody but the benchmark could use it |
| OpenTelemetry spans | a collector on every run, and a context in the store's records and in every batch to 4,000 hosts, for five numbers |
| histograms alone | they cannot be joined to one change, so they cannot say why a slow one was slow |
| **`Server-Timing` on each reply, and a log of commits in each relay; both also feed histograms** | chosen. An operator sees the same phases with `curl` and on the dashboard |

A write's transaction is found by its revision, among the last 256 that the server saved. So the write queue carries no stopwatch, and knows nothing of this.
Replies to callers who are not known have no timings, since those would help to guess which users exist.

## What went wrong

The method was tried by stopping one of 10 or 20 "machines" on loopback, with all its agents, for 4.5 s.

- **124 broken connections were reported as Meshgate's own,** because bare packets had not failed. The stop had come before the warm-up, when no pings were sent yet. Pings now begin with the warm-up, and
  a violation that reaches beyond them is left out.
- **16 of 104 were still not shared.** Their hosts and gateways were sound, but the stopped machine emulated their outside server. That machine now counts as an end, and all 55 of the next run were shared.
- **Sound machines looked slow.** A sixteenth of a machine's pings are with any one peer, so a stopped peer raised the p99 of three others from 2 ms to 17, and the maximum of eight to 4.4 s.
  The list of machines now takes the shorter of two pings with different peers, which gave 4,022 ms for the stopped one and at most 3.4 for the others.
- **A floating IP's limit was nearly a constant,** 16 and 17 ms on 108 machines, because it used typical round trips. Its probes choose their gateway, so it now has that machine's and the host's at that moment.

In the last run on loopback the p99 of all changes was 4,752 ms, and the limit's 2,873. An edit's limit is only half of a stall, because it counts half a round trip to the stopped machine.
That is too low when a machine stands still, and right when its link is slow. Pings cannot tell the two apart without trusting the clocks, so it stays.
