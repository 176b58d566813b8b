# One table for each stay

## The problem

A host chooses the public port of each connection that a guest opens to the outside. When the guest moved, the new
host used to *merge* the old host's flows into whatever it had: flows from an earlier visit, a copy made ahead, or
reports from the gateways. Each conflict had a rule. [Every sweep](simulator.md#sweeps) of 100,000 seeds found about
one new way to a wrong translation, and each fix was one more exception.

Ordinary seeds rarely move one VM twice while its hosts fail. So the simulator got
[focused seeds](simulator.md#focused-seeds) that do little else, and complications that real guests have: sockets
that are used again, late RARPs, reboots, late datagrams. Then the wrong answers came in minutes.

## The options

Both were built, and swept with seeds that had never been run.

**Ranges** (644458e) keeps the merging and adds three rules. A copied flow takes nothing from the outside on trust. A
host discards only flows that a later host has taken. A port's NAT ranges have one allocator at a time.

**Stays** (0714a4d, and later commits) never merges. Each unbroken run of a guest on one device has its own table. A new
stay walks back through the port's bindings and takes their tables in order. It trusts nothing beyond a gap.

| design | seeds | wrong answers | lost connections | for each 100,000 |
|---|---|---|---|---|
| ranges | 50,000 ordinary | 5 | 28 | 10 and 56 |
| ranges | 50,000 focused | 46 | 25 | 92 and 50 |
| stays | 100,000 ordinary | 2 | 18 | 2 and 18 |
| stays | 200,000 focused | 1 | 663 | 0.5 and 332 |

The comparison is not even. Stays had many rounds of sweeps and fixes, and ranges had few. But
stays also met a harsher simulator, with islands and early devices, and one that accuses less: it no longer counts a frame
that is written to a device that the guest has left. Some of the wrong answers of ranges may be of that kind.

## Why stays

A wrong answer is worse than a lost connection, and stays has one argument for why it is right, which
[a model](model-check.md) can check. The rules of ranges each close one case. The price is plain in the table: when a VM
keeps moving between failing hosts, stays drops a connection about seven times as often, because it will not guess.

## What the sweeps found

The first version of stays had at least 17 wrong answers in 200,000 focused seeds, and 16 in 32,000 once the simulator had
its complications.

| cause | rule now |
|---|---|
| Gateways reported a dead flow and a live one with the same tuple, and the host picked one. | Nobody picks. Both are dropped. |
| A gateway answered a binding that had just been replaced, or sent replies to one. | Once a later binding has asked, the earlier one gets nothing. |
| A stale host could not know where its own table belongs among the bindings. | Such a table is *unplaced*, and is held until the walk has seen all that may be later. |
| A paused agent took a resumed guest for a booted one, because the RARP still waited to be read. | It reads on for 150 ms after the 300 ms. |
| TCP from a floating IP was merged like any flow, and met a socket that had been used again. | It belongs to the stay. |
| A late pull from a stale binding seemed to date an unplaced stay. | Only confirmed config dates it. The model found this one. |
| A guest migrated to a host that had missed the move. Its gateways had missed it too, and answered. | A guest that reappears on a new device waits for config, whatever the gateways say. |

A sweep at 083e036 then had eight wrong translations, and one at d088772 had one more. Two of the nine no longer
failed, after the model's rules. The other seven had three causes.

| seeds | cause | rule now |
|---|---|---|
| 1,000,003,000,000 plus 110734, 135002, 171578 and 450303 | The last row above, but the host had rebooted. It did not know the earlier device, so the guest had not "reappeared", and the gateways were believed. | This was that rule's second bug, so it became simpler: **an unplaced stay believes no gateway.** Two mechanisms went with it: the mark for a guest that reappeared, and the closing of a port after a query. |
| 1000003013398 | A host awaited the guest under one binding and was then cut off. The guest came under a later one. | A stay's first device is unplaced too, until a relay has confirmed the config since it appeared. |
| 75075287, 1000003095252 | A frame left over from an earlier boot was counted under a binding that was only prepared. | A boot counts only under a binding that has begun. |

The first two rules have a price. A running guest that comes without a prepared move, or was saved over its host's reboot,
waits for a relay before it can use NAT. So a relay now confirms a host as soon as it can after that host lists a new
device, which takes up to 250 ms and not the second of a heartbeat. If the store is down the wait for UDP is 191 s. Guests that boot
and prepared live migrations do not wait.

At first those rules doubled the lost connections, to 62 in 100,000 ordinary seeds. An unplaced stay had opened TCP on the spare
range at once, and so left many small tables that a later walk could not order. It now holds the SYN until the relay has
spoken, unless it has heard none lately. That mended 60 of those seeds.

## Wrong guesses

- **"Or else the gateways stop it."** We took the gateways for a second line that always holds. They can be as stale as
  the host.
- **Distrusting rollbacks.** The last row above first showed as a rollback after which the old host trusted its table. We
  made a stay pass on no knowledge until it had heard its guest again. That left 5 wrong answers in 120,000 focused seeds,
  and cut off new UDP in about one ordinary seed of 200. The cause was on the other host.
- **Closing a port for 3 s after each answer,** so that a late datagram from another host could open no flow. It also
  stopped the lawful next host for 3 s, so we removed it. That was wrong too: the next sweep found the case again, and
  the rule came back for unplaced stays alone (8b290d7). It went for good when those stopped believing the gateways.
  Removing it while they still believed them gave a wrong translation at once (seed 1000003304936).
- **Distrusting the gateways under every unplaced stay.** Two tests with Linux guests then failed: a host that loses its run
  folder in a store outage must give a running guest its UDP back. Such a guest has kept its device, which is the one
  case in which an unplaced stay believes them. We first took the device's counters as the proof. A reviewer turned the assumption
  behind that into a second translation on real hosts, so the agent now marks a device once it knows how the guest came.
- **A clock in place of a proof.** The second rule first said that a host trusts an arrival if it has heard a relay in the last
  1.5 s. The next sweep moved a guest twice within that time, in seeds 79003079 and 79003593. The model had known of this case
  all along, as its assumption `true-arrival`, and we had believed the assumption. It is now a rule there too.
- **Treating a guest without a device as always placed.** It would have spared emulated VMs a special case, and it
  mistranslated in a host test.
- **Counting a boot only under a binding that the store has recorded.** A guest that booted just ahead of its config was
  then unreachable. Even the rule that we kept cost 9 of 34,000 ordinary seeds their new UDP at first, because an early
  DISCOVER used up the guest's one chance to show a boot. Its repetition now counts.
- **Keeping every unplaced stay in reach of all later bindings.** When an empty one was released, its host said that it
  had forgotten a binding that was only prepared, and the next walk stopped there. That tripled the lost connections.

## What is left

The aim was no wrong answer, no late change, and at most 5 lost connections in 100,000 ordinary seeds. **That is not met.**

The three wrong answers in the table above, and one from the sweep before it:

| seed | what happened |
|---|---|
| 73019400 | A host heard of a binding only after the guest had come and gone, and took the guest's return for its first arrival. |
| 1000002786359 | A rebooted, stale host asked the gateways. A datagram from a later host, over a second late, then opened a flow that their answer lacked. |
| 1000002556468 | A guest migrated to a rebooted host that had missed the move, as had the gateways, and the move was rolled back. |
| 73064088 | A false accusation: a late FIN reached its address's new owner, who had a connection with the same tuple. The check now allows that. |

[The model](model-check.md) has since added three rules, one of them a narrower way to close a port. Before those, a
sweep of the same size at 083e036 gave eight wrong translations, which have not been examined. An excuse for migrated guests
had been narrowed in between. They are seed 75075287, and 1,000,003,000,000 plus 13398, 56577, 59177, 95252, 110734, 135002 and 171578.

Any change to the simulator's draws moves these to other seeds.

Connections are lost where a dispute follows a boot and a reused socket, where an unplaced table was lost or is from
before a restore, and where a VM has had more bindings than its config lists.
