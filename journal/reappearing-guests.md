# Guests that reappear, and proof of a boot

**The problem.** [Recovery](recovery.md) left three ways to give a UDP connection a second translation.

1. A VM left a stale host and came back, and a stale gateway had lost or never had its fence. The
   simulator met this twice in 100,000 seeds.
2. A guest that kept running was taken for one that had just booted. The checker of the promises did this
   with Linux guests: one was resumed before its agent had attached, and one gateway was slow.
3. Only the outside kept a flow alive, and the host's notices to the gateway were lost. The simulator met it once.

## A host that cannot know of the moves

Only the last option was built.

| option | verdict |
|---|---|
| A gateway opens no flow unless it or the host has current config. | A stale host with a stale gateway sees exactly what it would in an outage of the store. So every outage would stop DNS, against promise 5. |
| The VM's other host opens no flow until every gateway is fenced. | One dead gateway would stop DNS for each evacuated VM until an operator retires it. And a reboot loses the fence. |
| Fences on disk. | A sync before each answer, and it covers neither an old disk nor a gateway that was never asked. |
| Suspect any VM that has been silent for 500 ms. | Most are. With a gateway dead or new, an outage would stop their DNS. |
| **Watch the device.** | Chosen. A VM cannot come back without a new device or a RARP, and a VM that stays has neither. So an outage costs the VMs that stay nothing. |

The guest is then *unverified*, and the host recovers its flows as if it had lost them. That is not written
down as a loss. If it were, it would outlive the config that explains the move, and pass to later hosts.
Emulated VMs have no device, so for them the gateways' fences remain the only guard.

## Proof of a boot

No frame proves a boot. The lack of a RARP on a new device does, if nothing can have been missed.

My first rule was that the device had carried no frame at all before the agent attached. It was safe, and
it broke the test of reboots in a store outage: guests speak in the 1.5 s that the agent waits for a relay, so
they had no NAT until the store returned. The agent now listens for RARPs on all devices from its start.
That still failed, since the test's guests send IPv6 before the agent's process exists. For that time the
kernel can tell: it counts a frame as dropped if nothing listens for its protocol. With both, the
scenarios `reboot_in_outage` and `saved_guest` pass.

## Renewals

| option | verdict |
|---|---|
| The gateway records packets from the outside too. | Needs no message, but doubles the record, adds a lookup to each inbound datagram, and lets a scan fill it. Not built. |
| Repeat the notice until it is acknowledged. | Narrows the gap and does not close it. Not built. |
| **Hold the packet until the notice is acknowledged.** | Chosen. The host asks early, so a steady stream never waits. A sparse one waits for one round trip. |

The flow's timer cannot stand in for the time of the last renewal: the VM's own packets restart that timer
even if they are lost on the way to the gateway.

## What the simulator found next

Its guests now have devices, miss RARPs, are saved over reboots and restart their DHCP clients.

| seed | what happened | fix |
|---|---|---|
| 2021174 | An old host rebooted and forgot an unrecorded move. The gateway knew of it, and let that host open flows. | c22b86f |
| 2286062, 3030687 | A port was deleted and restored. Its host told a stale one that the VM had never run there. | 444f9cb |
| 2401684, 2451730 | A host denied its later binding, rebooted, and then denied the earlier one, because it now claimed the later. | fe620a8 |
| 2416693 | A translation that had never left its host won the merge against a later host's lost one. | 14af9fb |
| 2768298 | A datagram waited at a gateway for its grant, and left after a query had been answered without it. | 81b0d27 |
| 2640331 | A guest's first frame on its old host came after a failed migration, and passed for a boot. | 386401d |
| 4293187 | A lost flow's public port had been granted again, so it could not be resumed, and its tuple was freed. | e928a5c |
| 5045759 | A gateway restarted without a floating IP's flow, and reported no gap. The address was then taken away. | bba9de5 |
| 3058008 | A delayed first packet passed the fence. The likely cause is a late query, which moved the fence back. | bba9de5 |
| 5183476 | Held frames outlived their port, and passed for an emulated VM's when it came back. | 8868536 |
| 6122238 | A paused host sent a queued frame after a restore had brought its binding back, through a gateway that had rebooted. | 3dc12ad |
| 7061125 | A gateway had missed a restore, and kept sending a VM's packets to the host of an erased binding. | 6c0cab8 |
| 8027918 | A rebooted old host missed a rollback, and nobody asked it for the flows that it then opened. My first fix let its flows replace the other host's, and broke 7 times as many seeds. They now add to them. | c26da83 |
| 9076297 | A gateway replayed a move from its log, and gave the old host its 400 ms again. | fd88d53 |

Two of its accusations were false, and those checks were changed: 6a92343 and 78fd096 say why.
