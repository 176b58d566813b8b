# Rust or Go for the agent

Four thousand agents must share one machine, and each forwards packets in user space. So the cost
of one small process mattered more than anything else about the language. Go was the other serious
choice: etcd and its client are written in it.

The same bare UDP forwarder was written in both, and 2,000 copies of each ran on 12 cores. Packets
were 128 bytes, sent open loop. Cells give the range of three runs on a shared machine. The sources
are in `journal/spike/` at commit `ebc009f`.

| | Rust 1.95, mio, one thread | Go 1.26, GOMAXPROCS=1 |
|---|---|---|
| PSS a process, after load | 169-170 KB | 650-651 KB |
| threads a process | 1 | 3.0-3.1 |
| CPU a packet at 50,000/s, both forwarders | 71-79 µs | 159-183 µs |
| one-way p99 at 50,000/s | 0.19-0.20 ms | 0.39-0.63 ms |
| one-way p99 at 150,000/s | 0.13-0.18 ms | 24-26 ms |
| ceiling (under 0.1% lost or 100 ms late) | 697-874 k/s | 145-365 k/s |

**Rust.** Go took 2.3 times the CPU and 4 times the memory. Its threads alone would take 12,000 of
the machine's 32,768 process ids. The control plane is Rust too, so that one set of types serves
both ends of every stream. The price is an etcd client of our own ([store-client.md](store-client.md)).

Go was not tuned, and neither forwarder parsed anything or had timers, so these are floors.

## What else it showed

- Wake-ups set the cost, not the language alone. The Rust forwarder fell from 75 to 20 µs a packet
  as load let it batch.
- Sleeping 1 ms between batches did not help with 2,000 processes: 89-115 µs a packet, against
  71-79. With 100 busy processes it doubled the ceiling.
- Unix sockets on the VM's side gave no clear gain over UDP: 65-70 µs.
- Loss alone found no limit. Both languages lost nothing at 600,000/s, because 4,000 socket buffers
  hold a two-second run. The ceiling had to count late packets.
