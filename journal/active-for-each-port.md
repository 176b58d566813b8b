# `ACTIVE` for each port

## The problem

On 90 machines a boot took 203 ms at the median against a limit of 30, and `ACTIVE` came last in 63% of boots. The VM's own host had the port after 28 ms.
[The earlier design](active.md) kept one number for each tenant, and took the least over all relays. So a port waited for:

- every earlier port of its tenant, on any host;
- every host that lacked a deletion, a membership or an edit of a network or router;
- every host whose guests had lately asked for a name;
- every gateway;
- every relay, also one that had none of those agents. A lost zone therefore stopped all boots for 3 s.

`workloads/one-slow-host.toml` shows it on one machine. Two hosts of 100 run for 2 ms in every 600, and the other hosts' boots had a p99 of about 1 s.

## What a VM needs

| it needs | from | so |
|---|---|---|
| DHCP, ARP, metadata, its own firewall and NAT | its own host | The host's list of devices names the version that placed the port. That was already required, and is enough. |
| its first call to the outside | the gateway that its host sends to | The list now names that gateway, and the port waits for it. |
| the answer to that call | any gateway | No wait. A gateway holds an answer for a range that it lacks. |
| a call from the outside | any gateway | Such a port waits for all connected gateways. It uses them all. |
| peers that know its address and groups | other hosts | No wait. They hold the packet and ask their relay. |
| peers that have forgotten the last VM at its address | other hosts | No wait. The deletion is now sent to all at once, where the boot used to trigger that. |
| its name | the asker's host | No wait. That host checks before it says "no such name". |
| for a live migration, an old host that knows of it | the old host | Nova's event waits for that host's list too. |

Relays now keep no waits at all. An API server remembers the revisions of the latest placements, and what each gateway has confirmed (`writer/readiness.rs`).
That deleted `sync/fanout/readiness.rs`, the watermark for each tenant, and the news that every relay sent twice for every boot.
A gateway that stays silent for a second is passed over until it has caught up, so only the first second of a failure costs anything.

Each server still works the status out for itself, so one can say `DOWN` just after another has said `ACTIVE`. The time between them is now that of one relay's report, and no longer of the slowest.
To close it, the status would have to be written to the store, which is a second transaction for each boot. I did not build that.

## Names

A port used to wait for each host that held a *watch* on its tenant's names. Any relay may have such a host, so that alone meant waiting for all relays.

| option | |
|---|---|
| Have relays report which tenants have watchers. | Every tenant with running guests has some, so one slow host would still delay all its boots. Not built. |
| Ask the store for every query. | At 100 queries a second on 4,000 hosts, that is 400,000 batches a second. Not built. |
| Ask only the host's own relay when a name is missing. | That relay may be behind the port's. Not built. |
| Ask the store when a name is missing. | Chosen. The host already had a way to prove that its config is current. |

A relay asked the store every 200 ms, which would have been the time of each NXDOMAIN. It now also asks when a guest waits, at most every 5 ms.
Search domains cause few such misses, because `example.com.openstacklocal` cannot be a new port's simple name.
An NXDOMAIN took 5 to 7 ms on a busy machine, against 1 to 2. The case G19b asks a host that has just been cut off: an agent of 0.4.0 denied five new names of five beside the new relays.
A host that has heard no relay for 2.5 s answers from what it has, and can then deny a new name.
The price: a name that a host already knows can have its former addresses until the change arrives. That is within the 5 s for which a guest may keep it.

## A design that lost: giving the packet back

A host that lacks a deletion sends a call for the reused address to the old VM's host. That tells it to catch up, but the packet is lost.
I built the obvious mend (86d4f50b and 8322c8dd): the old host returns the frame, and the sender holds it, catches up, and decides on it afresh. No host judges in another's place.
It passed its own tests, for switched and routed frames.

The simulator refused it in seed 5000000000077, as a loop: the sender had tunnelled one frame twice. The benchmark's oracle has the same rule.
I could have bounded the trip and taught both checks an exception. But they are how promise 4 is judged, and the gain was one retransmission. So I took it out (b7c6ee89).

The other way is for the old host to pass the frame on to the new VM. The sender has then checked its rules against the wrong VM, and keeps a flow with the wrong peer. Not built.

So **a first call to a reused address is still lost if its sender lacks the deletion.** That needs a deletion and a boot within the time that an edit takes to reach that host.

## Results

`one-slow-host.toml`, on four cores of a busy machine. These are the boots whose own hosts and probers were well, in ms. Each figure is one run.

| | p50 | p99 | first try once `ACTIVE` |
|---|---|---|---|
| 0.4.0, seed 2 | 47 | 959 | 100% |
| after, seeds 1, 2 and 3 | 27; 20; 22 | 71; 77; 60 | 100% |
| after, with no slow host, seed 2 | 26 | 166 | 100% |

The control was the worst of those after the change, so what is left is the machine's noise.

With one slow gateway of 16 and no slow host, `ACTIVE` was read after 29 ms at the median and 393 at p99. All boots' p99 stayed at 943 ms, against 1,070 for 0.4.0, probably because their probes still pass that gateway.

Two runs with 300 and 80 reused addresses a second were invalid: other work had the same four cores, and boots took over 2 s. First tries once `ACTIVE` were 97% and 88%. I have no such run of 0.4.0.

When the zone of the store's leader was cut off, the slowest `ACTIVE` in the other zones took 728 ms. The write itself took 587 of them, for the election. 0.4.0 took 2,834 to 3,108 ms, on a fleet three times as large.

`corvale` at the full load, with 4,000 hosts on about 100 machines. The two runs had different machines, and the second has other changes too. Times are p50 and p99 in ms since the boot was due.

| | its own host has it | `ACTIVE` is read | `ACTIVE` came last | first try once `ACTIVE` |
|---|---|---|---|---|
| before | 34; 190 | 275; 1,029 | in 539 of 937 | 98% |
| after (0ad0f511) | 16; 44 | 32; 79 | in 56 of 937 | 99.55% |

**The target of 99.9% was missed there.** One machine's link collapsed in that run. `corvale-churn` had 99.49% while its writes were seconds late.
The reports do not list those calls, so I cannot say how many were to a reused address. Hosts told 14 stale senders to catch up in the first run, and 2,525 in the second.

At 300 boots a second with four relays, `Relays::on_progress` had 0.15% of an API server's samples.

## How many round trips a boot and a move take

I put 10 ms between each two of 12 machines on one host, so that a round trip took 21 ms and could be counted. The fleet had 120 hosts.

| p50 in ms | in effect | without the probes' pauses | the limit |
|---|---|---|---|
| a boot | 140 | 113 | 106 |
| a move | 69 | 57 | 63 |

So neither has a round trip to spare in the usual case. A boot is one transaction, with its NAT range. A move's packets wait for one round trip to the old host, which must freeze the port, and for no relay or store.
I had expected to find a handshake or a term there, and found none.

One wait looked needless. A host that has not heard its gateway for 800 ms probes it before it sends, and does so only after the old host has answered.
I had it probe at the guest's first frame, which by counting saves such a host one round trip. `a_repeated_syn_whose_flow_was_lost_keeps_its_public_port` then failed, so I dropped it.
That test passes only because its new host is idle. It also fails on the unchanged code if another VM there has just called the outside.
That is probably the known case in which the store's term comes before the gateway's report, since the tests' store answers at once. I have not traced it.

## Beside a relay that has lost the store

A gateway was first waited for for one second. But an agent follows only two calls in 30 s from a relay that answers, and otherwise needs 1.3 to 1.9 s
to leave a stale one. The gateway carries packets all that time. With its relay cut off from the store, ports read `ACTIVE` after 1.05 and 1.29 s, and then lost
one and three probes that were 50 ms apart. 0.4.0 waited, and lost none. The wait is now 2 s.

The same fault at a peer's host is a price of the design. In five trials the peer reached the port only 0.5 to 1.9 s after it read `ACTIVE`. 0.4.0 lost nothing in four,
because it kept the port `DOWN` for 1.0 to 1.8 s.

Names had the same hole. A host gave up waiting for the store's word after 1.3 s, and denied the name of an `ACTIVE` port in seven of nine trials, where 0.4.0 never did.
It now waits until 2.5 s after the store last confirmed its relay. With 2 s, one name in nine was still denied.
