# UDP after a host has lost its state

**The problem.** A datagram does not show whether it opens a connection. A host that may lack some of a
VM's flows (it rebooted, the VM came from a silent host, or the store was restored) must not give an old
flow a second translation. So it dropped all new UDP and ICMP to the outside for one idle time, and every
dropped packet renewed the block on its own tuple. With real Linux guests, DNS failed for 29 s after a
reboot, a sender on a fixed port got 0 answers of 21 in 100 s, and a running `ping` 0 of 98. Then the
idle time of a UDP stream rose from 30 s to 180 s. A rebooted host also had no source NAT at all, not
even TCP, until the store had granted it a new range.

## The options

Only the last two were built. The others lost by argument.

| option | why not |
|---|---|
| Stop renewing the block, and nothing else | Steady senders come back, but everything still waits 180 s. It remains as the last resort. |
| Compute the public port from the private tuple | 28,000 source ports do not fit into 512. At 40 DNS queries a second most flows collide, and a displaced flow must be remembered after all. Worse, a new flow can hash onto a forgotten one's port and get its replies. It is right for floating IPs, so a gateway may leave those flows out when it is full. |
| Keep the flow table across a reboot | It needs a disk write before each first packet, and does nothing for a dead host. |
| Let DNS through at once | A resolver that reuses its socket would get a second translation. The promise has no exception for port 53. |
| Copy each flow to a second host or gateway | One more message per flow ([the push](nat.md#against-a-push-of-each-flow) cost 1.9 to 15), and unless the first packet waits for the copy, a missing copy proves nothing. |
| **Ask the gateways** | Every translated packet crosses one anyway. But a gateway may be dead or new. |
| **See that the guest has just booted** | It is free, and covers a power cut that takes the gateways too. But it does nothing for a guest that kept running. |

The two cover each other's gaps, so we kept both. [The datapath](../docs/internals/nat-state.md#recovering-translations)
has the rules. The gateways come first, because their word is proof and the guest's is only evidence: a
running guest that restarts its DHCP client keeps its translations whenever they answer.

The private address and port ride in the destination's generation, which the outside does not have, so
the header is no longer. A reported flow is resumed rather than blocked. A block would have silenced a
rebooted WireGuard peer for 180 s, since it comes back on the same port.

## What it gives

`cargo test -p meshgate-cli --test linux recovery -- --nocapture` with Linux guests. These are the worst
of three or four runs on four cores, at load averages from 25 to 190 on 32 cores. The time runs from the agent's
start, the API's answer or the guest's lease, so it includes getting config.

| after | new UDP works in | old UDP flows and a running ping |
|---|---|---|
| the host lost its table and witness | 218 ms | keep their public ports |
| a move from a dead agent | 578 ms, of which 500 are the wait for that agent | the same |
| a restore that erased a move | 30 ms | the same |
| a power cut of the host and all gateways | 256 ms | the guest has none |
| an evacuation, with a gateway dead | 124 ms | the guest has none |

New TCP followed within 10 ms each time. It does not need the store either: the gateways can vouch that
the spare range is unused, and a guest that has just booted may use its active ranges again.

## What it costs

`cargo bench -p meshgate-datapath --bench gateway`: the nanoseconds that recording adds to an outbound UDP
packet at a gateway, without I/O. Flows come in random order, which is the worst case for the cache. The
ranges are over three runs of the B-tree and two of the hash table, at load averages from 66 to 140.

| VMs × flows | without the record | B-tree per port: first, later packet | bytes per flow | hash table (2a9a05d) | bytes |
|---|---|---|---|---|---|
| 100 × 100 | 260 to 440 | +220 to 410, +110 to 250 | 71 | +140 to 460, +110 to 310 | 73 |
| 6,000 × 30 | 450 to 840 | +730 to 1,320, +560 to 1,120 | 90 | +770 to 1,080, +610 to 730 | 120 |
| 90,000 × 2 | 1,330 to 1,900 | +880 to 1,030, +680 to 890 | 335 | +750 to 930, +770 to 1,210 | 195 |
| 6 × 30,000 | 220 to 300 | +640 to 850, +390 to 610 | 71 | +300 to 370, +330 to 350 | 133 |

I expected the hash table to win clearly. It does only for a VM with tens of thousands of flows; otherwise
both pay for a few cache misses. It must also sort a port's flows for every query, so it was removed (a7cbd1e).
TCP packets are not recorded. A SYN costs two lookups more, for the fence below.

## A host that missed a move away and back

Such a host takes a flow that began elsewhere for a new one. This was a known gap, and recovery made it
easier to reach, because the other host now opens flows after 500 ms and not 30 s. The stale host cannot
know, but the gateways can. So a query also *fences* the port: an earlier binding may go on with recorded
flows, and open no others. The same rule drops a packet that the query overtook, so the answer stays true.

Dropping everything from an earlier binding is simpler, but loses what a VM sent just before every
ordinary move. Fencing by config alone misses a gateway that has no relay either. I first kept the fences
in memory only, thinking that a stale gateway's restart in that very window was too rare to matter. The
simulator reached it within 4,000 seeds, so they are in a mapped file. That does not survive a reboot,
which the simulator has reached once in 40,000 seeds.

## What went wrong

| found by | what happened | fix |
|---|---|---|
| `tests/promises`, seed 1 | **Second translations.** On an agent with both TAPs and emulated VMs, an emulated VM's lack of a TAP counted as a new device, and so as a boot. | Only a device that is really attached counts. |
| simulator | A new gateway took a port that was missing from its first config for a new VM, but its router had only been detached. | It compares the VM's first generation with the first range granted since its start. |
| simulator | Recovered flows have old times, so a host that was copying ahead was never sent them. Once it was, forgetting a flow's old slot removed the flow. | Recovery starts a full copy, which is then put in the table anew. |
| simulator | A frozen host's late packet stamped its wrong flow with the newest version, and that won the merge. | Such a packet stamps nothing. |
| simulator | A VM moved on before its lost flows had been recovered, and nobody asked again. | Any host that holds blocked tuples asks. |
| simulator | A host that had deleted a port told a stale one that it had no flows, which was taken to mean that the VM never ran. | It does not answer. |
| simulator | New datagrams took ports of the active ranges, which a silent earlier host was still giving out. | They take the spare until that host has answered. |
| simulator | A rebooted host answered for a rolled-back binding that nobody asked about, and denied the real one. | It answers for both. |
| a test | An idle gateway began to count its 191 s only when it was first asked. | It counts from its start, or from the machine's boot. |

## A gateway that restarts

The record was first kept in the process only. So for 191 s after each upgrade or crash of any gateway, a
host that lost its state had no new UDP, and for 2 h 12 min it could not trust its spare range in a store
outage. A new cloud never had this problem: its gateways start before its VMs.

The gateway now writes each entry through to a mapped file as well, along with the point at which the
record began. The entry remembers its slot, so that costs no lookup. The next process goes on from the
file if the fleet's config has the same version; otherwise a gateway may have been retired in between.
The simulator's audit no longer excuses a gateway's restart.

These other ways to shorten the wait were rejected by reasoning, and not built.

| option | why not |
|---|---|
| Ignore a gateway that the others have not heard for 191 s | It may be cut off together with the VM's old host, and promise 5 has both go on forwarding. Retiring it is the operator's word that it is dead. |
| Hosts tell their gateway when they use another | They change gateways just when the first cannot hear them. |
| Wait only 30 s for DNS | A socket that keeps talking to port 53 is a stream with 180 s, and the lost table was what told which. It would still miss the goal of 1 s. |

A gateway counts the machine's uptime as time in which it carried nothing. A container can get a new boot
id and keep its host's uptime, so that now counts only if the last agent started before it.

## What is left

With a gateway dead, or within 191 s of its joining or reboot, a guest that kept running still waits up to
180 s for new UDP. That is six times as long as before, in a rarer case. No other gateway can say that a
silent one carried nothing, since it may only be cut off. [reappearing-guests](reappearing-guests.md) closed the ways
in which the evidence could be fooled; [the promises](../docs/promises.md#known-gaps) list what remains.
