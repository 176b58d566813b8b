# Rate limits

**The problem.** A public cloud sells its flavours by bandwidth, and had no way to enforce that. The aim was TCP within 5% of any limit from 10 Mbit/s to 5 Gbit/s.

## Drop, or delay

Only the last row was built. The others were ruled out by reasoning.

| option | verdict |
|---|---|
| Drop what is over the limit. | With a round trip of 50 µs, TCP's least window is some 400 Mbit/s. Below that it lives in its 200 ms timeout, and gets its rate only from a bucket at least that deep. |
| Hold packets in the datapath's pending queue. | That takes a burst apart. At 5 Gbit/s it would be 470,000 segments a second, each decided twice, which is more than [the lock](the-lock.md) allows. |
| Stop reading the VM's device. | Nothing for ingress, and the socket's buffer is seconds long at 10 Mbit/s. |
| Hold sealed datagrams. | Each leaves a hole in its receiver's replay window, which other tenants share. |
| Leave it to `tc` on the device. | libvirt sets its own there, and emulated VMs have no device. |
| **The datapath gives each packet a turn, and the worker keeps it, burst and all, until then.** | Chosen. It is decided at its turn, so a rule that is deleted meanwhile holds for it. |

`benchmarks/one-host/ratio.py meshgate,limit=N,CHECK_BYTES=1`, one run of 2 s each, in Mbit/s of TCP's data. Headers take 3.8% of the limit.

| limit | 10 | 100 | 1,000 | 5,000 |
|---|---|---|---|---|
| to another host | 9.8 | 96.2 | 962 | 4,810 |
| out through a gateway | 9.8 | 96.2 | 962 | 4,810 |
| from another host | 9.48 | 96.2 | 962 | 4,810 |
| from the same host | 9.54 | 96.2 | 962 | 4,811 |
| in through a gateway | 9.46 | 96.2 | 962 | 4,810 |

Two of the cells for 10 Mbit/s miss the aim, by up to 0.4 points. The first measurement gave every receiver exactly half: a burst that had waited was charged again when it left. The tests with real guests had passed, since a
test on a busy machine can only check that a limit is not exceeded. A test on the datapath's own clock now checks both sides.

## Where a shared policy lives

Hosts could get every policy with the fleet's config, and an edit would then be one write. But each host would hold each project's policies, and a port could name one that its host
lacked. So a tenant that uses another's policy has a copy, by [the rules for security groups](../docs/internals/sharing.md). An edit costs one write for each such tenant.

## One run at 93.4%

A floating IP once got 93.4% of 10 Mbit/s, which is 224 ms lost in 8 s. I guessed one timeout of TCP, after BBR's start had overrun the queue.
But eight runs at a load of 20 to 40 on 32 cores gave 96.0 to 96.3%, with no timeout, and no retransmission after the first second.
Then 180 runs, while the load rose to 175, gave 54 to 98%, with BBR and with CUBIC. Some that fell short had only two or three retransmissions.
So the likely cause is waiting for a core: a bucket saves 10 ms, and the rest of a pause is lost. A rule's own burst should cover longer pauses; that was not measured.

At 5 Gbit/s, 6 of 12 tests missed even on 16 cores that other work had been moved off. The cause of that was not found.
