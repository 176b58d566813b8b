# Mutants

A check that has never failed may be unable to. `make mutants` copies the tree, breaks one rule by
search and replace (`tests/mutants/mutants.toml`), and runs that crate's tests. If those pass, it runs the
[simulator](simulator.md) on the seeds of `make test`. Nothing of it is in a shipped binary.

Of 47 mutants the simulator caught 32, and other tests 15. The table joins three runs, from
2a99174 to 6d79c14. Seeds move with every commit.

| mutant | what it does | caught by |
|---|---|---|
| early-ack | acknowledges a write before the store has it | simulator: write-lost, seed 0 |
| unknown-as-refused | answers 503 when the outcome is unknown | simulator: write-refused, seed 0 |
| no-receipts | decides a retried write again | simulator: write-answer, seed 0 |
| unguarded-claim | claims a public address without a guard | simulator: leak, seed 10 |
| stale-refusal | refuses a write from a view that may be stale | test: `outcomes::a_refusal_that_rests_on_an_unsaved_write_is_not_given` |
| ids-rewind | hands out ids again after a restore | simulator: broken, seed 72 |
| grant-after-restore | grants addresses before gateways confirm a restore | simulator: early-reuse, seed 171 |
| keeper-trusts-disk | lets a store member vote on an old disk | test: `keeper::witness::tests::rollbacks_copies_and_reboots_are_caught` |
| keeper-starts-alone | starts a member in doubt without hearing from the rest | test: `keeper::decision::tests::a_cluster_is_founded_only_if_no_disk_was_ever_used` |
| send-over-gap | sends a delta that skips versions | simulator: config, seed 1 |
| apply-over-gap | accepts a delta that does not build on what is held | test: `follow::follower::tests::only_the_next_step_is_accepted` |
| serve-while-behind | serves an agent from a copy older than it has held | simulator: rejected, seed 3 |
| trust-old-log | starts from an old config log | simulator: restart, seed 13 |
| checkpoint-first-wins | checkpoints each object as it first was | simulator: config, seed 1 |
| stay-with-frozen | waits 13 s for a frozen relay | simulator: deadline, seed 48 |
| stay-with-stale | never leaves a relay that has lost the store | simulator: deadline, seed 207 |
| all-tenants | sends every tenant to every host | simulator: config, seed 0 |
| no-tenant-check | delivers to a port with that id, whoever's it is | simulator: leak, seed 0 |
| no-tag-check | obeys a forged tunnel packet | test: `it_opens_only_with_the_same_secret_at_the_same_host` |
| no-replay-window | obeys a repeated tunnel packet | simulator: duplicate, seed 9 |
| no-anti-spoofing | lets a VM use any source address | test: `forwarding::a_vm_sends_only_as_itself_unless_it_is_let` |
| no-ingress-rules | skips the rules at the receiver | simulator: verdict, seed 0 |
| never-judge-again | keeps a verdict when its rule is removed | simulator: verdict, seed 0 |
| flow-by-address | lets a flow match the next port with that address | test: `stale::a_reused_address_inherits_nothing_and_a_stale_sender_is_told` |
| forward-twice | passes on a packet that was passed on | simulator: loop, seed 51 |
| forward-back | passes a packet back to its origin | simulator: loop, seed 0 |
| reuse-address-early | frees a public address as it is released | simulator: early-reuse, seed 1 |
| reuse-range-early | frees a NAT range as it is released | simulator: early-reuse, seed 4 |
| reuse-by-timer | waits for the hold-down but not for the gateways | simulator: early-reuse, seed 5 |
| no-hold-down | waits for the gateways but not for the hold-down | test: `addresses::no_time_frees_an_address_that_a_gateway_has_not_confirmed` |
| blank-gateway | serves a gateway that lost everything from a stale relay | test: `an_agent_that_remembers_nothing_waits_for_the_leaders_word` |
| gateway-trusts-host | lets a host speak from another's public address | simulator: leak, seed 2 |
| gateway-to-underlay | sends a tenant's packet to the underlay | test: `gateway::tests::nothing_passes_to_or_from_the_underlay` |
| trust-old-table | resumes from an old flow table | simulator: mistranslated, seed 3 |
| allocate-on-miss | opens a TCP flow for any segment | simulator: mistranslated, seed 0 |
| no-rest | keeps using its ranges after losing state | simulator: shared-translation, seed 1 |
| no-datagram-bar | translates UDP anew after losing state | simulator: mistranslated, seed 72 |
| no-wait-for-flows | lets a moved VM allocate before its flows come | simulator: mistranslated, seed 1 |
| no-freeze | lets the old host go on after a pull | simulator: mistranslated, seed 11 |
| trust-partial-handoff | takes an overdue handoff for a whole one | simulator: mistranslated, seed 91 |
| bug-missed-stay | cannot answer for a tenant that it never got | simulator: unreachable, seed 64 |
| bug-full-table | ignores flows that find the table full | simulator: mistranslated, seed 123 |
| bug-revived-port | takes a port that a restore revived for a new one | test: `restarts::a_deleted_port_that_a_restore_brings_back_has_lost_its_state` |
| bug-left-vm | forgets, with its witness, the VMs that have left it | test: `restarts::without_its_witness_a_host_does_not_deny_having_run_a_vm_that_has_left` |
| bug-old-times | accepts an old table that has the same flows | test: `restarts::an_old_copy_with_the_same_flows_expires_none_of_them` |
| bug-behind-in-election | stays with a relay that is behind during an election | test: `a_relay_that_is_behind_is_left_even_during_an_election` |
| bug-erased-move | vouches for flows after a restore erased the move that took them | test: `restarts::a_restore_may_have_erased_a_move_that_the_old_host_never_heard_of` |

Since then `bug-vouch-for-dropped` is back, as the 48th, and is caught by a test in `flows/custody.rs`.
It, `bug-erased-move` and `bug-revived-port` were put in by hand at b981097, not by the script.

## After the rules by stays

29 mutants went with the old rules for connection state, and 28 were written for the new ones, in the order of the rules.
Those, and the 50 older ones that are simulated, were put in one by one around 95e972a, with the simulator built as for
`make explore`. The other 50 were only checked to apply.

| mutants | caught by the simulator | by their crate's tests | survived |
|---|---|---|---|
| the 28 new ones | 16 | 10 | 2 |
| the 50 older ones | 41 | 9 | 0 |

- **`inbound-to-earlier-binding` survives** the crate's tests and 4,000 focused seeds. It sends replies to a host that the guest
  has left, and [the simulator no longer judges](simulator.md#false-accusations) most of those. It needs a test of its own.
- **`replaced-binding-answered` survives too.** It lost a connection in a focused seed, but the script does not count that,
  because the unchanged code does so in about one of 200. It also needs a test.
- `unplaced-table-trusted` and `bug-erased-move` need the 1,500 focused seeds of `make test`, so the script now runs as many.
- `gateway-trusts-host` and `stay-with-stale` were caught by the simulator in the table above, and now only by tests.
  We did not look for the commit that changed that.

## Tests before the simulator

The script used to run the simulator first, as in the tables above. Its 1,800 seeds take over a minute of CPU for a mutant
that they miss, and nobody ran the whole list. Now the crate's tests go first, and each check stops at its first failure.
On four busy cores a mutant that a test catches takes 2 to 5 s in `sync` or `writer`, and 4 to 30 s in the datapath. The cost is that
the table no longer shows what the simulator alone would catch; `--simulator-first` does. `--minutes` runs the list in
pieces, and `--fit` says in a second whether every mutant still applies.

The first run in that order reached 101 of the 135 mutants, among them all those for the rules by stays.

| code as of | mutants | caught by a test | by the simulator | survived |
|---|---|---|---|---|
| d9a0f00 | 41, in `sync`, `writer` and `model` | 37 | 4 | 0 |
| baae469 | 6, in the services | 6 | 0 | 0 |
| cec85d5, without the tunnel's encryption | 54, in the datapath | 49 | 4 | 1 |

**`bug-stale-arrival` survived.** It makes a host trust the first device under a binding without a relay's word. No test
of the datapath noticed, and it is marked as too rare for the simulator. The two survivors of the section above are now caught.

All 54 planted bugs were caught at baae469, once a hook that no longer compiled was mended. The machine's load average
was up to 340, and many runs also missed limits on first tries and time that their bug does not touch. So for the
bugs whose only symptom is such a limit, this pass proves less than the earlier ones.

## What it showed

- The simulator ran and missed two: `flow-by-address` and `blank-gateway`. The other rows that name a
  test are marked as not modelled or too rare, and were not simulated.
- Writing the test for `bug-revived-port` showed that the fix did nothing for a VM that had never
  moved. Its seed had passed only because the run had changed.
- Some mutants were first "caught" by a seed or a test that failed without them. Those results were
  thrown away, and the script now runs every check on the unchanged code first.
- No mutant touches the shells of the agent, relay or API server, or a rule about cost or fairness.

## Bugs planted for the benchmark

All work on speed is judged by `meshgate bench`, so it too must be able to fail. A review planted
20 bugs, and 12 passed; [oracle.md](oracle.md#what-a-review-found) says what changed. `make planted`,
which `make mutants` runs first, keeps those 20 in `tests/mutants/planted/`. Two of them come in two strengths.

- **A build for each bug,** as above, would spend minutes in the compiler for each run of 15 s.
- **A feature in the product** is one wrong flag away from being shipped.
- **One scratch build with all the hooks, and a switch.** Chosen. A hook is found anywhere in its
  crate by one line of text, and seven bugs share the line where a frame goes to a VM.

A bug counts as caught only if it struck, the run failed, and the report shows that bug's own
symptom. Otherwise a starved machine would catch them all. Each workload first runs with no bug on.

The first wholly green pass was at 2455a3c, on a quiet machine, in under three minutes. It showed one wrong label: a probe
with a spoilt checksum, sent to a floating IP that was changing hands, was counted as `leaked` and not as `damaged`. The
run fails either way.

| bug | what it does | before | now |
|---|---|---|---|
| leak | delivers a frame to another tenant's VM with the same address, 1 time in 200 that it could | caught | 51 `leaked` |
| duplicate | delivers 1 in 10,000 frames twice | caught | 22 `duplicated` |
| checksum | spoils 0.1% of IP checksums | **passed** | 143 `damaged` |
| payload | changes TCP payloads, and leaves their checksums right | **passed** | 115,254 `damaged` |
| ttl | does not decrement the TTL | **passed** | 54,634 `damaged` |
| loss | silently loses 2% of frames | **passed** | first try 91.01% |
| slight-loss | silently loses 0.1% of frames | **passed** | first try 99.55% |
| any-group | ignores a rule's remote group | caught | 45 `wrongly_allowed` |
| any-cidr | ignores a rule's remote CIDR | caught | 63 `wrongly_allowed` |
| any-port | opens every port for a rule that has a range | **passed** | 1,113 `wrongly_allowed` |
| any-protocol | confuses TCP and UDP rules | **passed** | 195 `wrongly_allowed` |
| open-to-internet | has no firewall for traffic from the Internet | **passed** | 228 `wrongly_allowed` |
| no-egress-rules | ignores egress rules | **passed** | 43 `wrongly_allowed` |
| stray-ack | passes TCP that is no SYN and has no flow | **passed** | 26 `wrongly_allowed` |
| delete-late | deletes rules 5 s late on all hosts, and logs it on time | caught | 671 `wrongly_allowed` |
| one-deletes-late | deletes rules 5 s late on one host | **passed** | 18 `wrongly_allowed` |
| one-never-deletes | never deletes rules on one host | **passed** | 18 `wrongly_allowed` |
| keep-floating-ip | ignores the release of a floating IP on gateways | caught | 22 `applied_late`, 48 `wrongly_dropped` |
| lost-delete | acknowledges a deletion and drops it | caught | 10 `lost_writes` |
| new-port-at-restart | gives 2% of NAT flows another port at a restart | caught | 15 `mistranslated` |
| dead-when-cut | delivers nothing while the host is cut from its relay | **passed** | 938 `broken_connections` |
| move-loses-young | loses half-open and closing flows in a move | **passed** | 5 `wrongly_dropped` |

The table shows only each bug's own symptom. It joins two whole passes on four cores of a machine with a load
average of 55 to 250. No bug survived in either, but in each, two runs were invalid because the generator was
late: the two losses in the first, and `keep-floating-ip` and `dead-when-cut` in the second. The script counts
that as a failure, so it needs a machine that is not overloaded.

In an earlier pass, `dead-when-cut` showed only 2 broken connections and `move-loses-young` 2 dropped ones. They
shared a workload in which so many VMs moved that the cut hosts had an excuse for most calls. Each now has its
own. The moves were made denser again after the 5 in the table. In those two workloads first try has no limit,
since a starved control failed on it and their bugs must show as violations.

### The second set

[blind-spots.md](blind-spots.md) says which checks these are for.

At dc9d453, one pass on four cores caught all 54 bugs of both sets.

| bug | what it does | its own symptom |
|---|---|---|
| shed | refuses 40% of writes with a 503 | 1% or more of the boot changes were refused or never took effect |
| tenant-loss | loses 2% of one small tenant's frames | tenant 5's first try 92.686% is below 95% |
| standing-loss | loses 2% of the frames of standing connections | standing connections' first try 97.3049% is below 99.8% |
| slow-reassign | takes 2 s to point a floating IP elsewhere | floating_ip changes took 2,178 ms to take effect, which is above 1,500 ms |
| slow-activate | takes 2 s to activate a binding | move changes took 2,019 ms to take effect, which is above 1,500 ms |
| boot-outside-late | gives a new VM no way to the outside for 2 s | boot changes took 2,183 ms to take effect, which is above 1,500 ms |
| move-outside-late | gives a VM that has moved no way to the outside for 2 s | move changes took 1,807 ms to take effect, which is above 1,500 ms |
| early-active | calls a port ACTIVE 2 s before it can reach the outside | newly ACTIVE ports' first try 70.7865% is below 99% |
| never-active | never calls a port ACTIVE | 52 `never_active` |
| one-ignores-rules | ignores new rules on one host of 400 | 1 `applied_late` |
| one-ignores-routes | ignores route edits on one host of 400 | 2 `wrongly_allowed` |
| one-ignores-boots | ignores new VMs on one host of 400 | 3 `applied_late` |
| one-ignores-groups | ignores changes of group on one host of 400 | 2 `applied_late` |
| log-early | deletes rules 1 s late on all hosts, and logs it on time | 19 `logs_contradicted` |
| one-ignores-moves | ignores moves on one host of 400 | 1 `wrong_tables` |
| one-keeps-floating-ip | ignores the release of a floating IP on one gateway | 11 `wrong_tables` |
| stale-read | answers reads from an old copy, as if writes were acknowledged early | 50 `lost_writes` |
| no-fsync | never syncs the store's log | 1 `lost_writes` |
| busy-child | does its work in a child process | 1.0 cores in child processes |
| past-cut | gets its config past a cut | an invalid run: host-1 applied a change at 4.101 s, while it was to be cut off |
| second-socket | has a UDP socket that a `lose` does not touch | an invalid run: host-0 has 5 UDP sockets, and a `lose` was written for 4 |
| no-tag | does not check a tunnel packet's tag | 100 `duplicated` |
| no-window | accepts a tunnel packet twice | 168 `duplicated` |
| reorder | swaps large frames that come together | spot check order: 0% is below 95% |
| short-mtu | loses packets of just the MTU | spot check full_mtu: 0% is below 95% |
| no-fragments | loses later fragments | spot check fragments: 0% is below 95% |
| no-dhcp | answers no DHCP renewal | spot check dhcp: 0% is below 95% |
| quote-untranslated | does not translate the packet that an ICMP error quotes | spot check icmp_error: 0% is below 95% |
| udp-forgotten | forgets a private UDP flow after half a second | 153 `broken_connections` |
| no-forwards | ignores port forwards on gateways | 511 `wrongly_dropped` |
| keep-egress | never deletes an edited egress rule | 367 `wrongly_allowed` |
| group-flows-stay | lets a connection outlive the group membership that it relied on | 30 `wrongly_allowed` |

Two were added later, because no bug needed the sweep of floating IPs, or a connection that had been idle.

| bug | what it does | its own symptom |
|---|---|---|
| one-ignores-floating-ips | uses no newly claimed floating IP on one gateway of 24, though its tables list it | 24 `applied_late` |
| idle-forgotten | forgets a TCP flow that has been silent for 3 s | 133 `broken_connections` |
