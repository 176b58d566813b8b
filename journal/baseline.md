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
