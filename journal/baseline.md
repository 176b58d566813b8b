# The baseline

**61b6892** is the first commit at which an API call becomes packets on a running cluster and the
benchmark judges them. `corvale.toml --scale 0.05` had no violations there, on a machine far too busy
for its times to mean anything.

It cannot load 4,000 hosts: a router's random public address sooner or later takes one that the
workload means as a floating IP. **3ed79c6** fixes that in the benchmark and changes nothing else that
matters to speed, so it is the commit that later work is timed against.

`corvale.toml` at 4,000 hosts, on a 32-vCPU AMD EPYC machine that ran nothing else, alternately, three
runs each. The rate is 35,000 connections/s, because at 50,000 neither commit's times are stable there.

| | 3ed79c6 | 25ed0e8 |
|---|---|---|
| time to effect, median | 12.5 to 34 s | 11 to 22 ms |
| time to effect, p99 | never | 187 to 234 ms |
| generator's lag, p99 | 28 to 67 s | 66 to 127 ms |
| apply time, p99 | 188 to 401 ms | 243 to 272 ms |
| CPU for each connection | 514 to 633 µs | 635 to 653 µs |
| agent memory, median | 2.7 MiB | 2.7 MiB |
| runs with violations | 3 | 0 |

Do not read that as a thousandfold gain in Meshgate. The baseline's *generator* could not keep up, and
every time includes its lag. It also delivered its load over a longer time than the CPU was counted, in
large batches, so its CPU figure is too low to compare. The gains that can be told apart are in
[one-machine](one-machine.md), and they are tens of percent.

The baseline's thousands of `mistranslated` came with guests that stalled for longer than a flow lives.
They pointed at real faults, which [one-machine](one-machine.md) lists.

## The stricter measure

**8887bd3** is the first commit with all of [the stricter time to effect](time-to-effect.md), and with
[the layout](many-machines.md) that later runs use. Speed work from there on is timed against it. The
figures above are by the probes alone, and cannot be compared with it.

```sh
git checkout 8887bd3 && make build
for rate in 20000 50000; do for round in 1 2 3; do
    bin/meshgate bench workloads/corvale.toml --set traffic.connections_per_s=$rate --out /tmp/$rate-$round
    benchmarks/figures /tmp/$rate-$round/report.json
done; done
```

On a 32-vCPU EPYC that ran nothing else, alternately with 7449871, which has the fixes for real software and
the protobuf encoding. 4,000 hosts; each commit's three rounds are in order.

| connections/s | commit | verdict | effect p50 / p99, ms | by probes alone, p99 | first try | set-up p99, ms | CPU per connection, µs |
|---|---|---|---|---|---|---|---|
| 20,000 | 8887bd3 | invalid | 321 / 4,512 | 4,294 | 98.57% | 3,867 | 1,017 |
| | | passed | 4.9 / 148 | 113 | 99.999% | 23 | 971 |
| | | passed | 5.0 / 123 | 98 | 100% | 24 | 967 |
| | 7449871 | invalid | 55 / 1,226 | 1,171 | 99.51% | 1,212 | 1,058 |
| | | passed | 5.5 / 194 | 162 | 99.997% | 74 | 1,017 |
| | | passed | 4.5 / 115 | 89 | 99.999% | 15 | 948 |
| 50,000 | 8887bd3 | invalid | 717 / 2,889 | 2,789 | 81.6% | 2,032 | 479 |
| | | failed | 372 / 4,351 | 3,887 | 92.6% | 1,638 | 497 |
| | | failed | 243 / 1,347 | 1,251 | 95.9% | 623 | 492 |
| | 7449871 | invalid | 747 / 3,903 | 4,142 | 76.6% | 2,425 | 480 |
| | | failed | 333 / 1,801 | 1,733 | 93.3% | 786 | 502 |
| | | failed | 267 / 1,994 | 1,841 | 95.6% | 705 | 499 |

- In the first round the hypervisor withheld two to three cores on average, and the generator ran 0.8 to 3.8 s
  late. The benchmark called all four of those runs invalid, as it should.
- **This machine cannot carry 50,000 connections per second.** Every valid run at that rate had broken connections
  (1 to 1,098) and failed. None had a leak, a wrong verdict or a mistranslation.
- At 20,000 per second the tail is rules and routes (p99 of rules 176 to 232 ms), which wait for the last quiet
  host, and boots in the storm (138 to 204 ms). A move's median is 4 ms.
- CPU per connection halves from the lower rate to the higher, so about 19 cores are busy even at 20,000 per second.

On 64 machines at 250,000 per second, one run of three passed, with a p99 of 104 ms: see [many-machines](many-machines.md).
