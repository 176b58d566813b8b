# 1,000 boots at once

The aim is 200 ms for 1,000 boots at once in a tenant of 40,000 VMs, with writes at 50 ms. **Neither is met.**
[The figures](figures-0.2.0.md#boot-storms) are about 250 ms and 150 ms on 400 hosts, and a second on 4,000 hosts that
share one machine. Five things were tried, and four made their own step cheaper. The storm before the first was not timed on 32 cores,
and the others have not moved the whole by more than its runs differ.

## 1. The handshakes

I had expected the writer or etcd. But clients speak HTTP/1.1, so 1,000 calls open 1,000 connections, and `perf` put over 40% of
all CPU time in P-384 arithmetic. rustls 0.23.49 ranks post-quantum key exchanges first, then P-384, and the smaller curves last,
and *ring* has none of the first kind. One mutual handshake, by `cargo run --release -p meshgate-pki --example handshakes`:

| library | key exchange | client, server µs | resumed | |
|---|---|---|---|---|
| ring | P-384 | 1,108, 1,107 | 1,106, 1,125 | what we had |
| ring | X25519 | 297, 288 | 138, 149 | not taken: rustls ranks it lower on purpose, and these streams carry tenants' keys |
| aws-lc | P-384 | 541, 454 | 343, 343 | what a relay now pays for an agent |
| aws-lc | X25519MLKEM768 | 299, 257 | 179, 164 | **chosen** (096c506) |

Resumption saves the signatures and not the key exchange, and a storm's new connections have no tickets, so it stays off.
aws-lc builds with only a C compiler. It adds 2.7 MB of code, so the agent keeps ring. Having the benchmark use
HTTP/2 would have improved the figure and not the product.

## 2. Deciding a write

One task decides all of a tenant's writes, so 1,000 boots wait for 1,000 decisions. Each write took a clone of the tenant, to go back to if it
failed. A clone of persistent maps is free, but the next edit then copies its whole path through every map, and a port is in eight indexes.
An undo log (e833ff7) lets a batch copy each path once. In `cargo run --release -p meshgate-neutron --example write_cost` a boot among
40,000 ports fell from 41 to 18 µs, and what is left is spread evenly. **In the running server it still takes 35 to 75 µs,** by the clock.
I suspect requests that were parsed on other cores, and the wait for a core, but have not shown it.

## 3. Smaller batches

A trace of one storm on 400 hosts: 251 writes were decided in 18 ms and saved in 18, and the other 748 decided in 32 and saved in 24.
The two steps never overlap. With batches of 512 records in place of 2,048 (05642c4 has the setting) the writes' p99 was 131 ms
both times, and the boots' 228 against 227. Deciding the next batch while the last is in flight could save a third at most, which
would not reach 50 ms, and it would have to be undone after every conflict. Not built.

## 4. The hosts

Every host of the tenant gets every port: 4 million insertions on 4,000 hosts. They took about 10 s of CPU time, or 2.5 ms for each host.
Real hosts would spend that side by side. On one machine it fills their 18 cores for over half a second, and other tenants' packets wait
too, so **that run also fails its limits on the first try** (82%).

| `cargo bench -p meshgate-datapath --bench host -- storms`, three runs on a busy machine | ns for each port |
|---|---|
| before | 620 to 1,000 |
| with the decoder's inner loop inlined | 740 to 800 |
| and with 16 entries' cache misses overlapped (a512ff9) | 580 to 680 |

On 4,000 hosts that did not show: 1,045 ms before, and 1,019 after on another machine. Applying is only half of a host's cost, and the rest is
waking, reading and logging. Sending the uninvolved hosts their ports later was not tried. A quarter of the hosts get a VM, and others ask as soon as a
packet shows them a newer version.

## 5. The benchmark's own part

It walked all 40,000 VMs before each boot, to see whether the address was free. That was an eighth of its driver's CPU time in a storm, and is
gone. The gain is the lab's. Its polling for `ACTIVE` remains, which Nova does not do.
