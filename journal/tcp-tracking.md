# Believing only exact sequence numbers

**The problem.** The tracker took any ACK as the end of a handshake, any FIN as a close, and any reset
within 4 MiB. It checked no checksum. With a real Linux guest, a forged SYN and an ACK with a bad checksum
left a two-hour flow that the guest knew nothing of, and 1,024 resets at spaced numbers closed a live one.

## The options

| option | against |
|---|---|
| Track both windows and drop what is outside, as Linux's conntrack does | About 28 more bytes, and a flow would leave its cache line. A move copies a busy flow ahead and does not copy it again, so its windows would be stale and its packets dropped. With window scaling a few thousand guesses still hit. |
| A fixed window on state changes only | That is what we had for resets. 512 guesses are enough. |
| Verify every checksum | Reads every byte of bulk data, which the guest does anyway. |
| **Exact numbers on state changes only; deliver the rest** | A real reset can be missed, and its flow then lingers. |

We built only the last. It keeps two numbers, in the word that had the FINs' ends: the end of what the VM
has sent, and the next sequence number that it expects. A peer's FIN or reset counts if it matches either,
so a guess succeeds about once in 2^31 tries. What cannot be matched is left to the VM, which knows the truth:
its acknowledgement confirms a FIN, its SYN-ACK confirms a new SYN, and its challenge ACK makes a real peer
repeat a reset exactly. A wrong number in the flow costs no packet, so a restart or a move needs no special case.

We did not add a short timer for flows without data. It would break idle connections, and a blind
handshake no longer completes.

## What it costs

`cargo bench -p meshgate-datapath`, nanoseconds at the sender's and the receiver's host. The best of five
to eight runs, with a load average of 110 to 150 on 32 cores, so differences under 40 ns mean nothing.

| segment | before | now | now, with the numbers in the digest |
|---|---|---|---|
| SYN | 470, 481 | 461, 441 | 461, 440 |
| ACK that ends a handshake | 421, 411 | 450, 391 | 451, 391 |
| 1,280 bytes of data | 861, 621 | 871, 641 | 891, 641 |
| its ACK | 411, 350 | 411, 360 | 431, 350 |
| the same data with a FIN, so its checksum is read | 851, 651 | 841, 701 | 871, 692 |

The numbers are one plain store, to a line that the lookup has just read. They are left out of the
[table's digest](flow-table.md), since an old value is as harmless after a restart as after a move. We expected
that to matter, and when warm it hardly shows. It does spare each segment two stores to a second file.

## What went wrong

The table tests and the simulator passed at once. Real Linux, with 3% loss and two gateways reordering
(`crates/cli/tests/linux/tcp.rs`), then found three mistakes.

- **Fast Open hung** (mended in 4b1537a). Linux repeats a SYN without its data. We lowered the number that we
  waited for, and dropped the SYN-ACK that acknowledged the data from the first copy.
- **Flows lingered after a reset,** in 7 of the 8 runs that got that far. The first version (f02e287) matched only
  sequence numbers. We guessed that resets were overtaking data, and let the acknowledgement vouch for them too
  (ce7797b). That covers a real case, but runs still failed.
- **A capture showed the cause.** Any segment from the VM undid a reset, a rule from when resets could not be
  trusted. The VM's last ACK often crosses the reset, and if the peer's second reset was lost the flow stayed for
  two hours. Now a bare ACK undoes nothing (8048eb8), and 30 of 30 runs passed.

**Still missed:** a reset that is out of order while data is in flight both ways, and one that comes before
the VM has spoken on a new host. Each leaves one flow for its idle time, as a guest that crashes does.
Both were [narrowed later](bugs/register-14-ignored-resets.md).

## The last ACK

A closed flow expires after 1.5 s, so that its NAT port is soon free. At 20% loss the benchmark then found
about one close in 300 whose last ACK and first three repeats of the FIN were lost, and the peer stayed in
`LAST_ACK`. We built only the last of these.

| option | against |
|---|---|
| A longer timeout | 512 ports would allow 34 connections a second in a store outage, and closed flows would count against quotas. |
| Answer an unknown FIN with a reset | A host that is stale or has lost its state would reset live connections. |
| **Let it expire, but sweep it later** | It keeps its 64 bytes for 15 s and not 1.5 s. |

An expired flow is invisible to everything but the peer's exact FIN, which brings it back. The lookup for that
runs only for a FIN that has no flow. The sweep keeps such flows only while the table is at most a sixteenth
full, which bounds the cost at about 4.5 MiB per host.
