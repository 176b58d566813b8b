# Rules and routes go to every host at once

A large tenant's edit used to go first to the hosts that said they were busy, and to the rest at a set pace
([distribution](distribution.md#policy-busy-hosts-first)). That suited the first measure of time to effect, which saw only
a few probed hosts. The measure now ends with the *last* host, so an order among hosts gains nothing and a pace can only add to it.
On machines of their own the pace was so fast that it did nothing. Its price was a queue and a timer in the relay,
a flag, a message, and a note on the packet path for every new connection.

## Paced against unpaced

`corvale.toml` at 160 hosts and 300 connections a second for 18 s, with three edits a second in the largest tenant. Four cores of a shared
machine, alternately, two runs each. Each run has 28 rules and 29 routes. Times are in ms.

| | paced (b36ab1a) | unpaced (7dc3046) |
|---|---|---|
| rules, median | 21.1, 23.4 | 16.0, 16.1 |
| rules, slowest | 28.6, 40.7 | 24.6, 25.2 |
| routes, median | 22.4, 24.7 | 15.9, 15.4 |
| routes, slowest | 30.8, 38.1 | 38.1, 34.5 |
| moves, slowest of 30 | 20.3, 16.6 | 31.0, 23.8 |
| all changes, p99 | 28.6, 40.7 | 36.3, 29.1 |

The median edit is 5 to 9 ms sooner. The overall p99 cannot be told apart, and the slowest move was later in both runs, as one would expect of
a move that falls into a burst. I removed the pace for the median, and because it is 160 lines fewer.

This says little about 4,000 hosts on one machine. There an earlier trial gained nothing from dropping the pace alone, because hosts
waited for cores; it gained only together with pinning them. I did not repeat that.

## Not built

- **Confirming a large edit at the host's next turn.** It would save each host one send during the burst. But a port that boots after an edit
  [waits for the hosts that lack it](active.md), so every such boot would have to wake them all again to ask. And in a trial that only woke
  4,000 pinned processes over TCP, answering cost nothing that showed: 9.2 ms with answers, and 10.5 without.
- **Cheaper batches.** By the code, a batch costs a host two reads, a write each to its log and its rollback guard, and a send. One read would often do, and the
  guard could be mapped. I did not profile this, and changed nothing.
