# The journal

One entry for each key decision: the problem, the options with their numbers, and what went wrong. And one for each [bug](bugs/README.md).
Entries are history. [ARCHITECTURE.md](../ARCHITECTURE.md) says how things are now.

## Start here

These twenty entries explain most of the design, in an order in which they can be read.

| | entry | what it settles |
|---|---|---|
| 1 | [starting-design](starting-design.md) | What was planned, and what was built instead. |
| 2 | [store-choice](store-choice.md) | Why etcd holds the config, and why relays stand between it and the hosts. |
| 3 | [writes](writes.md) | How a write needs one transaction, no read and no leader among the API servers. |
| 4 | [distribution](distribution.md) | Why every host of a tenant is sent all of it. |
| 5 | [nat](nat.md) | Why NAT happens on the VM's host, so that gateways can come and go. |
| 6 | [flow-table](flow-table.md) | How connections survive an agent's crash. |
| 7 | [nat-state](nat-state.md) | How translations follow a VM that moves. |
| 8 | [encryption](encryption.md) | How each pair of hosts gets keys, and what a stolen host can do. |
| 9 | [keeper](keeper.md) | Why a store member with an old disk must not vote. |
| 10 | [three-rules](three-rules.md) | Why a rebooted machine waits. |
| 11 | [power-cut](power-cut.md) | How VMs talk again while a store member stays dead. |
| 12 | [stale-hosts](stale-hosts.md) | The one rule that replaced the verdicts for stale peers. |
| 13 | [where-the-time-goes](where-the-time-goes.md) | The main job at full size, and what stands in the way of each target. |
| 14 | [the-limit](the-limit.md) | How the least possible time of a change is counted. |
| 15 | [active-for-each-port](active-for-each-port.md) | Why a boot waits only for the machines that it needs. |
| 16 | [stalls](stalls.md) | Why a machine that could not run is not overloaded. |
| 17 | [bursts](bursts.md) | What it took to accept 20,000 ports in ten seconds. |
| 18 | [verdict-cache](verdict-cache.md) | How workers reuse a verdict, and what voids it. |
| 19 | [simulator](simulator.md) | How the real code runs under seeded faults. |
| 20 | [promise-checks](promise-checks.md) | What the checks from outside found. |

## Every decision

**Foundations**

- [language](language.md): Rust or Go for an agent that runs 4,000 times on one machine.
- [starting-design](starting-design.md): the plan, what was built instead, and why.
- [store-choice](store-choice.md): why etcd, and why hosts do not watch it themselves.
- [schema](schema.md): records and streams that two releases can both read.
- [first-reader](first-reader.md): what a newcomer misread in the migration module, and the 12 files of a new resource.
- [api-choice](api-choice.md): serving Neutron's API ourselves, and keeping each write cheap.
- [joining](joining.md): who holds the secret, tokens that need no record, renewal, and packages under real systemd.
- [ci](ci.md): which checks run side by side, and why the others do not.
- [containers](containers.md): one command for a role, one image, and relays that come and go.
- [moving-in](moving-in.md): keeping Neutron's ids, a dry run on a copy of the store, and what must wait while Neutron still runs.
- [nat](nat.md): translating on the VM's host, with port ranges that belong to the VM.
- [ipv6](ipv6.md): extension headers without reassembly, routing at the gateways, claims on prefixes, what each family costs, and judges for both.
- [load-balancers](load-balancers.md): who picks a member, how a gateway finds a connection again, and leases for health.
- [web-load-balancers](web-load-balancers.md): TLS and L7 rules behind today's balancer, and where the keys go.
- [web-proxies](web-proxies.md): running HAProxy for a tenant, without a failed request or a way out of its jail.
- [services-ports](services-ports.md): ports of Octavia, Trove, Ironic and SR-IOV, and a VIP that a service borrows.
- [udp-claims](udp-claims.md): how a balanced UDP flow keeps its member, and where none can.

**The main job**

- [where-the-time-goes](where-the-time-goes.md): the tables of the full load on many machines, and what stands in the way of each target.
- [the-limit](the-limit.md): how the least possible time of a change is counted.
- [measuring-delay](measuring-delay.md): what the benchmark adds to a change, and how it deals the load.
- [stalls](stalls.md): why time in which an agent could not run is no overload.
- [active-for-each-port](active-for-each-port.md): a port that waits only for its own host and gateways.
- [herds](herds.md): sharing a relay by bytes while hosts join.
- [stalling-relays](stalling-relays.md): cheap moves between relays, and relays that relapse.
- [turns](turns.md): one busy tenant, and several API servers.
- [reads](reads.md): a linearizable read in one round trip.
- [switch](switch.md): bundling the packets between machines whose network charges for each one.
- [bursts](bursts.md): a burst of 20,000 ports, and why it was refused.
- [rounds](rounds.md): what 1,000 changes a second cost relays and hosts.
- [quick-elections](quick-elections.md): noticing a frozen leader or relay within 50 ms.
- [zones](zones.md): losing a whole zone, and four designs for a NAT record that outlasts one.
- [power-cut](power-cut.md): why writes wait for a dead store member, and how VMs talk meanwhile.
- [asking-in-turns](asking-in-turns.md): 400,000 boots that jammed the gateways with their questions.
- [floods](floods.md): a flood at one address, and a surge that still breaks connections.
- [surge](surge.md): where a surge breaks open connections.
- [size](size.md): a region's set-up, a write queue that never ended, and starts at a million ports.
- [packs](packs.md): a large tenant's snapshot, packed once for all who join.
- [starts](starts.md): starts of relays and API servers at a million ports, and why there is no checkpoint.
- [lists](lists.md): one catalog for every list's filters and order.
- [address-log](address-log.md): an address log that lasts its 180 days.
- [rotation-and-absent-hosts](rotation-and-absent-hosts.md): key rotation in a fleet that is never all connected.
- [baseline](baseline.md): the first whole commit, and its figures.
- [earlier-figures](earlier-figures.md): the benchmark's runs that later ones have replaced.
- [figures-0.2.0](figures-0.2.0.md): every benchmark, as last run up to that release.
- [figures-0.3.0](figures-0.3.0.md): the main job's runs since then, the failures too.
- [figures-0.5.0](figures-0.5.0.md): the release on a quiet machine, beside 0.4.0, the first version, OVN, the kernel and Open vSwitch.
- [figures-of-features](figures-of-features.md): older figures of IPv6, QoS, load balancers and virtual IPs.
- [distribution](distribution.md): who must hear of a change at once; pushing to all against a fast lane.
- [active](active.md): whom a booting port waited for up to 0.4.0.
- [pacing](pacing.md): why rules and routes now go to every host at once.
- [boot-storm](boot-storm.md): 1,000 boots at once: the key exchange, an undo log, and why the aim is still missed.
- [catching-up](catching-up.md): sending an agent only what it lacks, from a relay that has just started.
- [fan-out](fan-out.md): where an edit to 4,000 hosts on one machine spends its time; a window, a pace and the lab's cores.
- [first-packets](first-packets.md): no handshake for a session that names a recent revision of the store; sequences that keep time.
- [cheaper-batches](cheaper-batches.md): waking hosts less often, what a batch costs, and a first try at confirming later.
- [large-edits](large-edits.md): the floor of an edit for 4,000 hosts, confirmations on demand, and storms of boots.
- [round-trips](round-trips.md): the steps in a row of a boot, a move and a write, and the three that were removed.
- [failover](failover.md): changes while a relay or the store's leader dies or freezes; short timers against standby streams and calls.
- [one-machine](one-machine.md): where 32 cores go, what saved some, and what overload exposed.
- [address-index](address-index.md): a lazy index that 4,000 hosts built in the same second.

**The control plane**

- [keeper](keeper.md): keeping an old disk from voting.
- [dead-member](dead-member.md): letting a store member reboot while another is dead.
- [reboots](reboots.md): forwarding after a reboot without the store, and without a leak.
- [forced-start](forced-start.md): what a forced store member may outvote, and the case that no member can tell.
- [three-rules](three-rules.md): why a rebooted agent now waits, and an epoch waits for every gateway, in place of witnesses and fencing.
- [config-disk](config-disk.md): forwarding and applying changes while a disk is full, read-only or stalled.
- [shares](shares.md): keeping one tenant from filling the store, an API server or the public pool; logins.
- [largest-edits](largest-edits.md): a router of 4,000 routes that stalled every relay, and the search for more of its kind.
- [api-seams](api-seams.md): what a new resource must not have to touch; agents, zones, providers and a network for Nova.
- [sharing](sharing.md): several projects on one network, and how copies of their rules stay in step.
- [provider-networks](provider-networks.md): bridging to a physical network without loops or duplicates.
- [trunks](trunks.md): several ports on one device, and how they move together.
- [neutron-comparison](neutron-comparison.md): sending the same requests to a real Neutron; IPv6 rules that an older host ignores; Keystone's tokens.
- [operators-text](operators-text.md): lists with spaces and files with a byte order mark.
- [write-overload](write-overload.md): more writes than the store can take, and why refusing them was not enough.
- [store-client](store-client.md): knowing whether a write happened, and whether a watch is current.
- [writes](writes.md): one transaction and no read; rival servers; retries.
- [write-tail](write-tail.md): two reads that stopped every commit, and what is left of a write's p99.
- [nova](nova.md): when a port is `ACTIVE`, and what real Nova must be told and when.
- [public-addresses](public-addresses.md): when an address or a range may have a new owner.
- [hold-down](hold-down.md): how long a released address rests, on which clock, and one quota for all addresses.

**Packets**

- [datapath-tables](datapath-tables.md): what a host holds, and what a packet costs.
- [stale-hosts](stale-hosts.md): carried streams and one version floor, in place of verdicts repeated for stale peers.
- [verdict-cache](verdict-cache.md): a cache of verdicts in each worker, and what voids it.
- [shared-datagrams](shared-datagrams.md): several small packets in one datagram.
- [mapped-rings](mapped-rings.md): a ring for a busy device, and the write to a TAP that now stands in the way.
- [lost-connections](lost-connections.md): a reset for a connection that is lost, and for no other.
- [ordinary-traffic](ordinary-traffic.md): one address for each VM, reserved ports, GRE, direct server return and offloads.
- [owners](owners.md): giving each feature of a host its own state, with the simulator's digests as proof.
- [host-stages](host-stages.md): verdicts as data, and state machines for ports and migrations.
- [flow-table](flow-table.md): connection state that survives SIGKILL, and knows when it has not.
- [flow-key](flow-key.md): one key for both families and every kind of NAT; lookups that do not grow with a tenant.
- [tcp-tracking](tcp-tracking.md): believing only exact sequence numbers, without a window.
- [nat-ports](nat-ports.md): TIME_WAIT, UDP's timers and mapping, DNS without the store, and fragments.
- [handoff](handoff.md): moving a VM's connections.
- [busy-move](busy-move.md): why a very busy VM's move took 1.5 s, and why its FINs got no answer.
- [recovery](recovery.md): UDP after a host has lost its state, without waiting and without a second translation.
- [reappearing-guests](reappearing-guests.md): how a stale host can tell that a VM has been away, and what proves a boot.
- [stays](stays.md): one table for each run of a guest, in place of rules for merging; the rival that kept them.
- [nat-state](nat-state.md): taking a table by the name of its guest's process, in place of inference from bindings, RARPs and timers.
- [hook](hook.md): how the hypervisor says where a guest came from; namespaces; what a missing hook looks like.
- [proxy](proxy.md): where guests' TCP for metadata and DNS ends, who may sign for Nova, and when a new name must resolve.
- [live-migration](live-migration.md): completing a move on the guest's first frame, and rolling one back.
- [tunnel](tunnel.md): authenticating packets, and refusing replays.
- [encryption](encryption.md): keys for each pair without a handshake, AEGIS against AES-GCM, rotation, and stolen hosts.
- [the-gate](the-gate.md): why a host that knows it is behind passes nothing, and why the fence between projects stays.
- [changed-tests-0.6.0](changed-tests-0.6.0.md): a second reading of the tests that 0.6.0 changed, and what each now lets pass.
- [vouching](vouching.md): how a rebooted gateway stays in service without a lease, and remembers a restore.
- [gateway-health](gateway-health.md): when a gateway should get no traffic, and how a host knows that it can reach one.
- [outside-sources](outside-sources.md): keeping the outside from posing as a tenant or as the pool.
- [packet-io](packet-io.md): batched system calls against io_uring and shared-memory rings; offloads for real guests.
- [local-answers](local-answers.md): where a DHCP server without an address lives, stale router MACs, and who answers a router's pings.
- [broadcast](broadcast.md): who decides which ports get a copy, and keeping idle guests from waking 4,000 hosts.
- [virtual-ips](virtual-ips.md): failover without the store, two masters, and addresses that no port lists.
- [guest-offloads](guest-offloads.md): finding the header to cut at inside a guest's tunnel, and what two real kernels showed.
- [datapath-seams](datapath-seams.md): marks for each direction, one type for IP packets, and local services; what each costs.
- [control-thread](control-thread.md): keeping TLS, disks and operators from holding up a real host's packets.
- [shedding](shedding.md): a slow link or a stalled machine was taken for overload; shedding only when the load agrees with the delay.
- [half-dead](half-dead.md): gateways, store leaders, relays and logs that are slow, lossy, or work one way only.
- [bgp-and-draining](bgp-and-draining.md): getting a gateway's health to a real router, and taking one out without losing a packet.
- [ledger](ledger.md): counting each port's bytes across restarts and moves, who had a public address, and what a tenant's trace may show.
- [fixed-nat-addresses](fixed-nat-addresses.md): keeping a router's public addresses from changing, and fitting 150 VMs on one.
- [overload](overload.md): fair queueing against shedding at the head; keeping a full link short from its senders; stalls, starved agents and floods.
- [full-cores](full-cores.md): the floor of a connection on one machine, what did not reach it, and why a stall no longer loses packets.
- [profile-guided](profile-guided.md): a sixth less CPU for a packet, by building the agent by a recorded profile.
- [prefetching](prefetching.md): what a connection does on a full machine, and the 14% that fetching memory ahead saved.
- [cold-packets](cold-packets.md): what a packet costs an agent that has slept, and why a cache of decisions lost.
- [one-host](one-host.md): throughput and new connections beside OVN.
- [qos](qos.md): why a packet over a rate limit waits, and who keeps it meanwhile.
- [shared-limits](shared-limits.md): one rate limit for a router whose packets no machine sees all of.
- [stateless-groups](stateless-groups.md): where a stateless port still has flows, and how an address group is stored.
- [the-lock](the-lock.md): what sockets allow at best, and how near workers around one lock come to that.
- [workers](workers.md): one verdict for 64 KiB, and several threads around one datapath.

**The lab**

- [lab-split](lab-split.md): taking the lab out of the product; one test kit; which libraries.
- [launcher](launcher.md): running 4,000 processes from one command.
- [scheduling](scheduling.md): giving 4,000 emulated hosts cores of their own, in order of waking.
- [benchmark](benchmark.md): one plan and one coordinator, on many machines.
- [time-to-effect](time-to-effect.md): making the headline harder to flatter, and calling a run invalid.
- [many-machines](many-machines.md): keeping the benchmark from being its own bottleneck.
- [soak](soak.md): what grew over an hour, and what only seemed to.
- [blind-spots](blind-spots.md): what work on speed could have broken unseen, and the checks that now see it.
- [oracle](oracle.md): judging every frame while generating the traffic.
- [simulator](simulator.md): the real cores under seeded faults, and the bugs that it found.
- [model-check](model-check.md): every order of events in a model of connection state, and the wrong answers that it found.
- [checks-for-runs](checks-for-runs.md): teaching the model, the simulator and the checkers about named runs, and what they found.
- [promise-checks](promise-checks.md): what the outside checker found, and the reviews of changed fault tests.
- [review-of-checks-nat](review-of-checks-nat.md): whether the checks grew looser with named runs, and four wrong answers that they had missed.
- [review-of-checks-reboots](review-of-checks-reboots.md): which fault tests got looser with the rules for reboots, restores and shedding.
- [release-0.5.0-operators](release-0.5.0-operators.md): the clients, the packages and the guides, tried for the release.
- [cases](cases.md): regrouping the cases, and those that had gone stale.
- [mutants](mutants.md): breaking each rule on purpose, to see which check notices.
- [test-names](test-names.md): the tests whose names meant nothing alone, and what they are called now.
