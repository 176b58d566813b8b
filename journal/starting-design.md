# Where the system departs from its starting design

| the plan | what was built | why |
|---|---|---|
| A counter tells an old flow table. | A digest of its records. | A counter misses a copy that is part old and part new: [flow-table](flow-table.md). |
| After state loss, all UDP through NAT pauses. | The gateways give the translations back, and a guest that has just booted has none. | A rebooted host's VMs had no DNS, and steady senders never recovered: [recovery](recovery.md). |
| A moved VM's old host sends its flows. | The new host pulls them. | The old host then keeps nothing about a transfer: [handoff](handoff.md). |
| A moved VM's flows are merged with what the new host has. | Each hypervisor process has its own table, and an earlier table is taken only by name. | Merging, and then inference from bindings, kept giving wrong translations: [nat-state](nat-state.md). |
| Under a budget, a relay sends every change at once. | A large tenant's placement is always merged, except for hosts that ask. | Waking every host delays the few that need it: [distribution](distribution.md). |
| One transaction per change. | Under load, several tenants share one, and rival servers take turns. | Throughput, and fairness: [writes](writes.md). |
| A gateway syncs a release to disk. | Nothing waits for a disk, since a rebooted agent waits for the store. | No change should depend on a disk: [reboots](reboots.md). |
| Emulated VMs use a UDP socket. | They may offer shared-memory rings as well. | CPU for each packet. |
| Keys have room for IPv6. | Flows, the host's tables and the pipeline's stages hold both families. No IPv6 packet is parsed yet, and gateways and NAT are IPv4 only. | An IPv4 flow still fits one cache line, and an IPv6 flow takes two: [flow-key](flow-key.md). |
