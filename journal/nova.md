# When a port is ACTIVE, and what Nova is told

With real Nova and its default settings, 8 of 11 boots ended in `ERROR`. Meshgate sent
`network-vif-plugged` once the binding was live. Nova starts to listen only when it has prepared the
disks, 0.4 to 4 s later, and throws away what comes before. In the new lab the old code had all 10 of
10 events thrown away. Four VMs hung; the other six booted only because their ports read `ACTIVE`
before they had a device, so that Nova did not wait. Our stand-in for Nova had put events in a queue,
where an early one looked like a good one.

The same gap made three tools lie. After `evacuate` had moved a running VM's port without the VM, the
port read `ACTIVE`, `trace` said "Delivered", and `status` said "All is well".

## What counts as plugged

| option | why not, or why |
|---|---|
| Repeat the event until Nova must have heard it. | Nova answers 200 whether or not anything waits, so there is no sign of when to stop. And `ACTIVE` would still be untrue. |
| The TAP exists. | My first plan. But a resize leaves the TAP on the old host until it is confirmed, and a stopped VM keeps its TAP for ever. Either would read `ACTIVE`. |
| The TAP has carrier. | Chosen. A TAP has carrier while a program holds it, and Nova starts QEMU only after it has begun to listen. |

A live migration is the exception. Nova makes the destination's TAP, and waits for the event before it
starts any QEMU. So for a prepared binding the TAP is enough.

A rebuild deletes the TAP and makes it again, possibly within one of a relay's 100 ms reports. Each
device therefore carries its interface index, and a new index is a new plug. An agent's restart changes
no index, so it causes no event.

The agent takes carrier from the netlink messages that it was woken by anyway. Asking the kernel about
every device at each message would take the RTNL lock on the packet thread.

## How the API servers learn of it

- **A write to the store,** as Neutron does. It would survive restarts, but it adds a transaction to each
  boot, to be paid 1,000 times in a boot storm and once per port when a host reboots. It would also go on
  saying `ACTIVE` through a store outage. I did not build it.
- **Through the relays, beside who has applied what.** Chosen. An agent sends its whole list when it
  changes and on each new stream, so there is nothing to repair after a restart of anything.

With 90,000 ports on 4,000 hosts, in one process, at a load average of 136 on 32 cores:

| | bytes | time |
|---|---|---|
| all the lists, when an API server links to the relays | 1.7 MB | 51 ms, and 454 ms to look for events, off the write path |
| 1,000 boots at once, on 1,000 hosts | 427 kB | 7 ms |
| a round in which nothing changed | | 9 µs |
| finding the ports without a device, for `status` | | 111 ms |

I taught the simulator that a port with a device must read `ACTIVE` once faults have healed, and seed 1545
failed at once. An agent that moved to its preferred relay, with no fault at all, made its ports read
`DOWN` for a moment. That had always been so. Ports now keep their status for 3 s after their host leaves
a relay.

## Events that outlive the API servers

A plug is a state, so a server that starts can find it again: it repeats those of the last ten minutes, by
the time that the agent gives. Repeating all of them would be 90,000 events at each restart.

A deletion leaves nothing to find. One way is to remember the last revision that Nova was told of, and
replay etcd's history from there; but history is compacted. Instead the event is saved in the
transaction that causes it, and deleted when Nova has answered. Creating and binding a port save none.

## Refusals

Nova answers 207 with a code for each event, and the old code read only the 207. The code 404 means either
that the server was deleted, which is routine, or that Meshgate's account lacks the `admin` role, which
stops every boot. They are told apart by the port: if its VM is running, the server exists.

## What else the lab found

Three checks failed on a ping to a neighbour, just after the same guest had reached the outside. Each new VM
had the address of the one deleted before it, and the neighbour still had the old MAC in its ARP cache. On
Ethernet the newcomer's own ARP request would have corrected that, but its host answers that request, and
the neighbour never sees it. The benchmark could not show this, because its guests keep their MAC with their
address. A frame for a MAC that nobody has now goes to the port that has its IP address. Sending the
neighbour an ARP reply instead would have lost the first packet, and left it to the guest to believe it.

## Results

`make openstack` passes its 17 checks in 8 minutes, on four cores of a machine whose load average was
between 68 and 190. Its first whole run failed four: three on the stale ARP entry, and one because Nova 34
puts a server in `ERROR` after an aborted migration that it has rolled back properly.

| | before | after |
|---|---|---|
| boots with Nova's defaults | 3 of 11 | 20 of 20, in both whole runs |
| a live migration's outage, from outside | 299 to 620 ms | 119 to 201 ms, in 8 |
| of which QEMU's pause | about 30 to 50 ms, on a quiet machine | 99 to 160 ms |
| of which the guest's first answer, without KVM | | 11 to 37 ms |
| of which the network's | | 4 to 10 ms |
| pings lost in a rolled-back migration | 0 | 0 of 989, and 0 of 1,228 |

My first way to measure the pause was the gap in pings that the guest itself sent. In three runs of four
that gap was longer than the whole outage, because a process wakes later than its kernel does. Such a
check would have hidden 70 ms of the network's. It now ends the pause at QEMU's RARP.

## From the TAP to the first packet

The aim was 50 ms from the TAP's appearance to its first answered packet and the event. No real guest can show that, because it is paused until the
event and then boots for seconds. So `tests/openstack/checks/tap_watch.py` pings in its place, by redirecting frames into the TAP.
[The figures](figures-0.2.0.md#real-nova) show that **the aim cannot be met as it was put:** libvirt alone takes longer than that to have QEMU open the
TAP, and an earlier event would be thrown away. Meshgate's part is well inside it, so I changed nothing. My first version took the opening from netlink,
and the event then reached Nova before my watcher had woken.

## An evacuated guest that did not answer

At `68a820b1`, with a load average of about 300, `test_evacuation_from_a_dead_host` failed. The port was `ACTIVE` and QEMU ran on the new host, but for 120 s the guest did not answer or did not reach the outside.
The new host had counted no drop as `unconfirmed`, so it was not waiting for the dead one. The guest's console was not kept, so a guest that failed to boot cannot be ruled out.
Alone in a new cloud, at a load of about 100, the check passed. The cause was not found.
