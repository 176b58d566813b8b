# Where NAT happens, and who owns a port

**The problem.** Many VMs share a router's public address. At 250,000 new connections a second, no
connection can wait for the store. A translation must survive an agent's restart, a VM's move and a
gateway's death, and must never send one tenant's replies to another.

This choice was argued from published designs. The third was built first. MidoNet's way of getting
replies back was built afterwards, and is [measured below](#against-a-push-of-each-flow).

| option | who does it | against |
|---|---|---|
| A gateway translates | OVN, for a shared address | Every connection of a router goes through one gateway. To survive its death, each must be copied to another before its first packet leaves. |
| The host translates, from blocks that the host leases | MidoNet | A lease can lapse while its connections live. A VM that moves leaves its ports behind. A host without a block waits for the store. |
| **The host translates, from ranges that belong to the VM's port** | Ananta, Oxide | Every VM holds ports that it may never use. A move must hand the allocator over. |

With the third, a gateway holds only a map from a range to a VM, which is config. So any gateway
takes any packet, and losing one loses nothing. A range is granted with the port's binding, in the
same transaction, so a first connection waits for nothing. It has no lease, so a store outage takes
nothing away.

## What it costs

- **Addresses.** A VM starts with 512 ports and 128 spare, so a router needs one address for about
  100 VMs. Fixed ranges of 16,384, as Oxide has, would need one for four. So ranges start small, and
  a host asks for double at half full.
- **A ceiling without the store.** Ranges cannot grow in an outage. A port serves many destinations,
  so the ceiling is for each destination, not for the VM.
- **NAT traversal.** For the same reason, a mapping depends on the destination, against RFC 4787.
  A VM that needs otherwise needs a floating IP. (Since mended: see [nat-ports](nat-ports.md).)
- **A spare range.** A host that has lost its table does not know which ports the outside still
  answers to. So it rests them, and turns to a range that it has never used.

Three consequences have entries of their own: [public-addresses](public-addresses.md) on when a
range may change hands, [handoff](handoff.md) on one allocator at a time, and
[flow-table](flow-table.md) on knowing that state was lost.

## Against a push of each flow

MidoNet's gateways find a reply's VM by state that the VM's host pushes to all of them. We built that
in 1c53e00, and removed it in f215fb3. A host pushes each new source NAT flow ahead of its first
packet, waits for no answer, and pushes again every 30 s of use. A gateway also learns from what it
forwards, and drops a reply that matches no flow. Ports still came from the VM's ranges.

One run of each, 80 hosts on four cores of a busy machine:

```sh
bin/meshgate bench workloads/nat.toml --scale 0.02 --out DIR \
    --set fleet.gateways=16 --set traffic.connections_per_s=700
```

| | ranges | push |
|---|---|---|
| **16 gateways:** connections that needed a second try | 0 | 1.3% |
| replies dropped for want of a flow | 0 | 520 |
| set-up p99, ms | 3.3 | 205 |
| state messages for each connection | 0.008 | 15.4 |
| datagrams between agents | 229,000 | 819,000 |
| cores: hosts, gateways | 0.24, 0.20 | 0.33, 0.33 |
| memory of all gateways, MiB | 17 | 69 |
| **2 gateways:** second tries | 0 | 0.33% |
| state messages for each connection | 0.008 | 1.9 |
| cores: hosts, gateways | 0.19, 0.11 | 0.18, 0.11 |
| **16 gateways at 2,000 a second:** second tries | 0 | 14%; the surge saturated the cores |

**First replies.** A reply can come back through a gateway that has yet to read the push. Our outside
answers at once, which is the worst case; a server 10 ms away would seldom win that race.

**Gateway failure.** `gateways.toml` at the same scale, with 16 gateways, 1,000 connections a second,
and 8, then 4, failing at a time:

| | ranges | push |
|---|---|---|
| standing connections broken | 0 | 262 |
| their gap around a fault, p99, ms | 204 | 3,015 |
| packets dropped for want of a flow | 58 | 18,015 |

A gateway that restarts has forgotten every flow, and the outside uses it at once. We did not build a
transfer of state to it, which would mend that and delay its return. It would not mend the race.

**Ports wasted** is where the push should win, since any VM could then use any port. We did not build
the hosts' leases, so this is arithmetic. A VM holds 640 ports, and at 12.5 new connections a second a host's 23
VMs had about 10 translated connections between them: over 99.9% lay idle. MidoNet leases 64 at a time
to each host for each router. A host's VMs are nearly all of different tenants, so that is about 64 a
VM, a tenth of ours. But most tenants have under 100 VMs, and need one address either way.

So ranges stay. They pay in addresses for the largest tenants, and the push pays on every connection.
