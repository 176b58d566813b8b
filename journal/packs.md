# Packs: a large tenant's snapshot, made once for all who join

**The problem.** At a million ports, 500 hosts that started empty on one relay took 21 s to get their config. Each was sent 24 MB, and the relay went through
every object of every tenant for each of them. [Parts](herds.md) kept that from delaying other hosts, but made the herd itself wait longer. The target was 1.5 s.

## The result

`benchmarks/growth/run.py join` has 500 of 40,000 hosts start empty on one relay. The largest tenant has 135,000 VMs and is on every host, and a host gets about 370,000 objects in all.
The relay, the hosts and the store's three members shared four cores of a busy virtual machine. Each host takes in every byte over TLS, but only one unpacks them, after the clock has stopped.

| | the last host is served | sent to each | the relay's CPU |
|---|---|---|---|
| 0.4.0, in an earlier run on six cores | 20.9 s | 23.8 MB | |
| with parts, one run | 26.1 s | 22.35 MB | 18.1 s |
| with packs, four runs | 3.4; 4.2; 4.1; 3.8 s | 4.55 MB | 3.4; 3.6; 2.8; 2.6 s |

A host then needs 0.22 to 0.25 s of its own core to unpack and decode that, against 0.21 without packs. It counted 370,511 objects either way.

**The target is missed, and what stands in the way is the bytes.** The relay's one thread needs 2.6 s or more to send 2.3 GB. In a profile, packing took about 1% of that thread,
finding each host's packs and own ports about a fifth, and most of the rest was copying and the kernel's TCP. To send 2.3 GB in 1.5 s also takes a link of 12 Gbit/s.
The time falls with the number of relays, so these 500 hosts would need two or three. Fewer bytes would take a format that knows a port's fields, and names each host once.

## The design

A *pack* holds a part's worth of entries, which is 64 KiB. Entries of one length are laid out by columns, each byte as a step from the one above, and zstd compresses that.
No object is decoded, so a later release's fields come through untouched. The agent unpacks each part as it comes, and logs plain entries. So 0.4.0 can still read the log after a rollback.

**A pack outlives changes to its objects.** A relay keeps a tenant's objects in the order of their last change, so a changed object moves to the end, and nothing is ever added among older ones.
A pack therefore covers a fixed span, and only appends a deletion for each object that has left it. The object's new entry comes later in the snapshot, and overrides that.
The pack is dropped when an eighth of it has gone, and the next host to need it makes it again. It is dropped at once if the tenant's keys leave it, so that no new host is sent old keys.

| option | why not |
|---|---|
| One pack for a whole tenant, at one version | A trial packed 9.7 MB in 74 ms, so it needs a thread of its own and a consistent copy for that thread. Small packs need neither, since no step makes more than one. |
| Drop a pack at its first change | Not built. At 500 changes a second, each of a large tenant's 150 packs would last 0.3 s. |
| zstd without the columns | 18 bytes an object in that trial, against 7 with them. |
| Log packs as they come | It would shrink the log in memory, but 0.4.0 could not read that log. |

**The fleet was a cost that no figure of bytes showed.** A host is sent only its own record and the gateways', but the relay went through all 40,000 hosts' records to find them.
A pack also ends at 2,048 objects, and has an index of the hosts that own them, so that walk is gone too. I did not time this apart.

**Only what was written before a snapshot began is sent in packs.** A port that stops being public in the middle of a gateway's snapshot must be taken back from that gateway, and a pack that is shared cannot say so.

## In the agent

A host filled a snapshot's tables in one step, during which no packet of any tenant passed. Now its control thread has the packet side build them ahead, 1,024 entries at a time, where no packet reads them.
The last step puts them into use, with the host's own ports and the routers'. A test counts that step's instructions, which no longer grow with the tenant's VMs.

It takes 50,902 instructions with 200 ports, and 50,927 with 4,000. I did not time the packets of a real host meanwhile.

This leaves three things. Other tenants' *changes* still wait while the control thread unpacks, logs and builds. A gateway still fills its tables in one step. So does a host of the benchmark, which has one thread.

## Wrong guesses

- That an object would take 7 bytes, as in the trial. There VMs had been placed on hosts in order. Placed at random, an object takes 12, since its host and that host's address no longer follow from the row above.
- That a snapshot's tables depend on its entries alone. Whether a host bridges a network that is in doubt depends on what it had before, which the first draft lacked.
  An existing test found that, because half the hosts of the datapath's tests now build every snapshot ahead.
- The tests of herds filled their tenants with equal routes, which a pack would shrink to nothing. Their routes are now random.
