# Several ports on one device

## The problem

A host knew a port by its device, and learnt from that device which run of a guest it had, and when the guest had arrived. A subport has no device, and may send nothing for hours.

## The options

Only the last row of each table was built, so there are no figures to compare.

| where the tag comes off | against |
|---|---|
| A kernel VLAN device on the TAP for each subport | The agent makes no devices, and keeps the host's kernel away from a guest's frames. |
| In each stage of the pipeline | Every stage would have to know trunks. |
| **Before the datapath is given the frame** | Every frame pays for a test of an empty map. |

| where a subport is placed | against |
|---|---|
| Hosts look up its parent's binding | Relays, gateways and every sender would need the trunk. |
| It has a copy of the parent's binding | A port that was bound elsewhere since would go back to a lower generation, which hosts refuse. |
| **The API takes it through the same steps, in the same write** | A move rewrites every subport, hence the limit of 256. All ports must be in one tenant, hence one owner for their networks. |

## The guest's arrival

QEMU announces only the NIC's own MAC. A quiet subport would stay with the old host until Nova activated the binding, and for good with the store down.
So a frame that shows something new about the guest of one port is judged for every port of its trunk. Other frames do no work for the other ports.

The hypervisor's report of a boot counts once. A subport that comes later may have been in this guest before, with a table that is gone. So it begins as a NIC does that is plugged in late, with a term from the store.

## A failure that was QEMU's

In the first migration both ports moved, no host dropped anything, and the subport was dead. QEMU 7.2's `query-rx-filter` showed the VLANs `[100, 0]` before and `[]` after.
A host cannot mend that, so the page tells guests to make the NIC promiscuous, and the test does so.

## Tags from the network

Ports without port security may pass VLANs to each other. A neighbour's frame with a subport's tag would have come up in the guest on the subport's network, behind its firewall. So a parent takes no tagged frame.

## Offloads

Tagged TCP was cut into segments before the datapath saw it, because a tenant's own VLAN has no flow. A burst may now have one tag, and is cut only if that tag stays on. VLAN provider networks gained the same.

## At the limit

One run with a development build, on a busy machine: a trunk of 256 subports was created in 31 ms and `ACTIVE` after 56 ms, and preparing its move took 44 ms.
Each subport had a UDP flow through NAT, and all kept their public ports through five moves, one that was called off, and a restart. The last move and the restart were without the store.
The sixth such trunk on one host stayed incomplete, and another tenant's VM still booted there.
