# What the fixes cost

`corvale` at 4,000 hosts and 20,000 new connections a second, by [the usual method](../../earlier-figures.md#4000-hosts-on-one-machine).
0.3.0 and aae585cb, which has most of the fixes, ran alternately in two sets of three. All twelve runs passed, and no connection broke.

| | 0.3.0 (c08b6639) | aae585cb |
|---|---|---|
| p99 time to effect, ms, second set | 119; 60; 43 | 90; 54; 125 |
| CPU per connection, µs, first set | 1,003; 867; 887 | 964; 984; 905 |
| the same, second set | 992; 904; 819 | 1,047; 922; 894 |

The first set's p99 was lost to a faulty print-out. In the second set's first pair, the hypervisor stole 0.85 and 0.55 cores.

- A connection costs about 5% more in the median, and more in five of six pairs. The agent's optimisation profile is still that of 0.3.0.
- Three pairs neither show nor rule out a slower p99. The run of 125 ms had no stolen time, and is not traced.
- The second set dropped no packet as `lacks_change`. The check of a stale receiver was not measured by itself.

One run of dac066d1, on another such machine, passed with a p99 of 40 ms, a first try of 100%, and 816 µs for a connection.
One of 36fdad74, which has the claims for balanced UDP, passed with a p99 of 51 ms.

## The later fixes

0.3.0 and b25c1cf7 ran alternately in the same way. All six runs passed. The hypervisor stole at most 0.17 cores.

| | 0.3.0 (c08b6639) | b25c1cf7 |
|---|---|---|
| p99 time to effect, ms | 94; 64; 40 | 73; 51; 146 |
| CPU per connection, µs | 946; 893; 786 | 990; 878; 874 |

The ranges overlap, so three pairs show no difference. As in the earlier set, the worst p99 is the new code's, and is not traced.
These VMs are emulated, so the second system call for each TAP frame (K62) is not in these figures.

## The last fixes

0.3.0 and a81af016 ran alternately in the same way. All six runs passed, with a first try of 100%. The hypervisor stole 0.60 and 0.18 cores in the first pair.

| | 0.3.0 (c08b6639) | a81af016 |
|---|---|---|
| p99 by probes alone, ms | 101; 39; 38 | 85; 61; 48 |
| p99 of a move, ms | 71; 25; 21 | 62; 38; 32 |
| CPU per connection, µs | 996; 813; 787 | 1,072; 939; 881 |

The overall p99 was lost to a print-out that was cut short. **A connection costs 8 to 15% more in each pair,** and both quiet pairs have a longer tail. The cause is not traced.
The agent's profile was recorded anew for this commit, but on an overloaded machine, so it may favour the wrong paths.
