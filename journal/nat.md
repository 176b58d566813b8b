# Where NAT happens, and who owns a port

**The problem.** Many VMs share a router's public address. At 250,000 new connections a second, no
connection can wait for the store. A translation must survive an agent's restart, a VM's move and a
gateway's death, and must never send one tenant's replies to another.

This choice was argued from published designs. Only the third was built, so there is no measurement
of the other two.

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
  A VM that needs otherwise needs a floating IP.
- **A spare range.** A host that has lost its table does not know which ports the outside still
  answers to. So it rests them, and turns to a range that it has never used.

Three consequences have entries of their own: [public-addresses](public-addresses.md) on when a
range may change hands, [handoff](handoff.md) on one allocator at a time, and
[flow-table](flow-table.md) on knowing that state was lost.
