# The simulator

The tests of each part use a stand-in for the others. The benchmark joins them, but tries a few
faults a minute and cannot repeat a run. The promises break where three or four faults meet. So
`crates/lab/sim` runs the real cores together in one thread, on one clock and one seed.

```
make explore                          # 10,000 seeds, on every core
make explore ARGS='--seeds 100000'
make explore ARGS='--trace 672'       # every change, fault, packet and drop of one seed
make mutants                          # see mutants.md
```

## What is real

| real | modelled |
|---|---|
| `neutron` and `ledger`, from a request's JSON to its answer | the store: its contract, elections, lost majority, lost and late replies, compaction, restore |
| `sync`: fan-out, follower, config log, choice of relay | the network: streams that stall; datagrams lost, repeated and reordered; partitions, one-way too |
| `datapath`: hosts and gateways | disks: kept, empty, old, torn, another agent's, or without a witness |
| | the shells, in about 150 lines each |

A run has 2 to 5 hosts, 1 to 3 gateways and API servers, 2 or 3 relays, and 2 or 3 tenants with the
same addresses and MACs. They share five public addresses, and a NAT range has 64 ports. Small and
crowded finds more than large: every reuse happens within seconds.

A storm of changes, traffic and up to 24 faults lasts 3 to 12 s, or up to 75 s in one seed of 32.
Each seed leaves out some kinds of fault and change. Then all heals, and an audit requires every
connection that should work to work at the first try. Then the store loses its majority, servers
die, agents restart, and the audit is repeated. `checks/mod.rs` lists the check for each promise.

**Not covered here:** etcd and the keeper, TLS, the real shells, transactions that share a convoy,
a kill in the middle of a call (the flow table has its own test for that), ARP, DHCP, fragments,
static routes, egress rules, port forwarding, and hostile packets.

## Result

**The target of 100,000 clean seeds is not met.** The last run, just before 6d79c14 was rebased, had time
for seeds 0 to 22,499: 22,497 were clean and 3 failed. They are under "Still failing". A seed costs
about 30 ms of CPU on a busy machine, so 100,000 take about 50 minutes of one core.

## Bugs that it found

A seed belongs to one commit, and the simulator changed as it went. These are the seeds that showed
each bug at the time, mostly in drafts. The `bug-` [mutants](mutants.md) put most of them back.
Bugs 3, 5, 10, 12 and 13 have no test of their own yet.

| | what happened | seed | fixed in |
|---|---|---|---|
| 1 | A VM came to a host that was cut off, and left again. That host never got the tenant, so it could not read the next host's pulls. The VM had no new UDP to the outside for 30 s. Now the host asks its relay for the tenant. | 84 | 14375ce |
| 2 | A VM moved to a host whose table was full. The flows that did not fit were only counted. **Their NAT ports were given out again, and UDP got a second translation.** Now that is lost state. | 219 | 6f7462c |
| 3 | The same host then told the next one that it had covered the flows before it. **Mistranslated.** | 1546 | 9e085f1 |
| 4 | A relay lost the store, and an election began. Every relay was stale, so agents stayed with the one that was behind. **Over 3 s.** Now they go to one that is further on. | 3967 | 8df0105 |
| 5 | A beacon's reply that took over 60 ms was thrown away, and with it the first of the two looks. **Over 3 s.** Now it counts in the next round. | 3967, again | 059c8d3 |
| 6 | A restore brought back a deleted port, and a host that was behind had just let its flows go. It took the port for a new one. **Mistranslated.** | 5043 | 4b0134b |
| 7 | A host lost its witness. The fix for that, ten minutes old, covered only VMs that had never moved. For others an earlier host's old copy passed for all the state. **Mistranslated, and a NAT port shared.** | 621, 1866, 3003 | 579a442 |
| 8 | The table's digest left out the words that change in place. An old or torn copy with the same flows was accepted, with old times. A live UDP flow expired. **Mistranslated.** Each such store now costs two more, to the witness. | 4947 | a6deefe |
| 9 | A restore erased a move. The old host gave its copy to the VM's next host as if it were all. **Mistranslated.** | 8238 | 4b77b09 |
| 10 | A packet that reached the old host after the freeze restarted its flow's timer only there. The flow expired while in use. | 12856 | 1bb6030 |
| 11 | The fix for 6 did nothing for a VM that had never moved. **Mistranslated.** | 9304, 12380 | 9bdbefd |
| 12 | After a restore a host claimed to cover the very binding that it held, so the next host took none of its flows. **Mistranslated.** | 679 | 168067e |
| 13 | A late "I hold nothing" overtook part of the real answer to a copy ahead. The empty copy passed for current. **Flows lost and mistranslated, with no fault but reordering.** | 3611 | 6d79c14 |

It found no leak between tenants, no loop, no duplicate and no lost write.

## Still failing

- **Seed 672, mistranslated.** A restore erases a move that the old host never heard of. It goes on as
  if the VM had never left, and a UDP connection that began elsewhere gets a second translation. The
  cure is for every port to lose its state at every restore. That costs the whole fleet 30 s of UDP.
- **Seed 3460, broken.** A paused old host wakes and records old pings to an address's former owner.
  That flow is the later one, so it wins the merge. Replies are dropped until the VM speaks again.
- **Seed 12720, unreachable.** After two restores, and with the store down, a VM has no NAT port that
  it may use. The cause is not known.

## Known gaps

- The fix for 7 first trusted any relay, and the scenario left out a lost witness while a relay was
  behind. Since 0084a02 such a host waits for the leader's word, and nothing is left out.
- The audit does not ask for new UDP to the outside from a VM that left its first host before that had
  heard of it. The datapath took that for lost state until 20f4ec5, and the excuse may now go.
- A request for more NAT ports is repeated only by the next connection that finds them short.
- The replay window is 64 packets. When the first network model shuffled a burst of 200, the
  stragglers were dropped as replays. Datagrams now keep their order unless a fault delays them.

## Wrong guesses

- Seed 1899 showed a public address granted while a paused gateway still had it. That looked like the
  worst bug possible. It was the model: a restarted API server got commits before its snapshot.
- A restore brought deleted VMs back, and they went on with their old connections. VMs now die.
- The first check of datagrams let them reach another VM only once the old connection was over. With
  stale gateways a moved floating IP has two owners in one tenant for a while, and both are lawful.
- Seed 395 accepted an old config log that lacked only a tenant's leaving. The store had not moved,
  so no version went back. The check was changed, not the system.
