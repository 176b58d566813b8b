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

## Lost connections

The aim is that at most 5 ordinary seeds in 100,000 lose a connection that should work. At d088772 it was 26. We traced about
30 such seeds, and changed no check.

| cause | traced | rule now |
|---|---|---|
| A guest booted on a stale host and used a socket or a public port again. The walk could not tell whether that unplaced table or another host's was the later, so it dropped both flows and inherited nothing. | 5 | Each answer has its machine's uptime, and each stay the uptime at which it met its guest. The round trip bounds both. Where the bounds do not overlap, the later table counts (4475a82, 86eca44). |
| A stay turned to the spare range, and was lost before the store replaced that. The guest then booted and needed no spare, so nobody asked. The next loss of state, in an outage, had no range. | 3 | Gateways report the spare that they have seen in use, and the host has it replaced (8f68a9d). |
| A guest booted just ahead of its config, on a host that knew the port. Its one DISCOVER was answered and proved nothing, or a freeze had ruled out any boot on that device. | 5 | Such a DISCOVER is not answered, and its repetition counts (9415a70, f129c3c). |
| The walk ended while it still held an unplaced table with TCP flows, because another held table was older. | 1 | Each table is released as soon as the walk has come to an earlier one (075671f). |
| A gateway restarted while the fleet's version rose, which every rotation of a key does. It threw its record away. This was about 80 of 101 seeds in one sweep. | 3 | It does so only if the gateways have changed or an agent has been retired (4c2bdc6, c804ff3). |

The same clocks close two more limits.

- **A move to a host that has rebooted and has no config yet.** That host used to assume that the guest might have run there before the
  reboot. Now the old host says when a relay last confirmed that there was no later binding. If that was after the new host's agent
  started, no stay can have been wiped out. Relays confirm once a second, so a binding made sooner still loses its TCP connections.
- **A move began the wait of 191 s again.** A stay that takes a table now goes on with that table's wait (fab3f96).

The clocks are the one rule here that adds machinery, about 250 lines. Rollbacks and paused copies make "later" hard to define, so
a stay counts as later only if a frame has shown its guest there, and if it is placed or has booted. The model checks that
logic with `--clocks`. We first used the host's own clock, which skips pauses and restarts. Three traced seeds then still had no
order, because an agent had restarted in between. The clocks did little for focused seeds: 32 of 8,000 lost a connection
before, and 55 of 15,000 others after.

A random run of the model found a wrong answer on the way. After a restore, a host waited out the 191 s on the device of a migration's
paused copy, while the guest ran elsewhere. The wait now counts only once the guest has spoken on that device (e6ef700).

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
  case in which an unplaced stay believes them. We first took the device's counters as the proof. A test turned the assumption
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

The aim was no wrong answer, no late change, and at most 5 lost connections in 100,000 ordinary seeds. **The first and the last are not met.**

| commit | 100,000 new ordinary seeds | 200,000 new focused seeds |
|---|---|---|
| 442ec8c | 62 lost, and one accusation that was the checker's error | 947 lost |
| a1034d6 | 101 lost | 723 lost |
| 7250d35 | 9 lost | 536 lost |
| 6a2d1fe | **2 mistranslated, 9 lost** | 528 lost |

None had a late change. Both wrong translations fail at 7250d35 too, so that sweep was only lucky.

- **83019021.** A guest came to a host that was cut off. The host mistranslated exactly 50 ms after the cut ended, which is when it believes a
  relay's batch (`BACKLOG_TIME`). Its relay had been paused, so that batch was probably an old one with nothing behind it. This would be another
  clock in place of a proof. The relay should instead echo something that the host sent after the device appeared.
- **83001370.** After a similar cut, a later host had the gateways forget a live flow, and then translated it again. We have not found out why.

The nine that were lost at 7250d35 have had only a first look. Three are UDP that a host had
forgotten (82011305, 82060836, 82093662). Six are TCP through NAT with an unplaced stay: two after a restore (82077215, 82077545), and four after
a host had lost its disk or its guard (82019846, 82024010, 82059982, 82086526).

The sweep at a1034d6 came ahead of the rules under [lost connections](#lost-connections). With those, 9 of its 101 still fail, and these were traced:

| seeds | cause |
|---|---|
| 81010988, 81028627, 81039613 | The guest booted and used a socket again while a gateway could not be asked, so the record had two translations of it. Then its host lost its state. Nobody picks between reports (rule 9). |
| 81040029 | The same dispute, it seems, without a boot. The VM's ranges were taken away and granted again, and a dead flow was still on the record. |
| 81074726, 81080068 | The guest booted on a stale host and used a socket again. The walk found a dispute or a gap that the clocks did not settle. In the first, two boots were 54 ms apart. |
| 81036623 | An unplaced stay had lost its table, and no relay had placed it yet. A later walk met it again, and could not tell that the loss was older than a newer TCP connection. |
| 81040579 | A stale host opened TCP in an unplaced stay, on a spare range that another host had turned to meanwhile. The connection did not outlast the walk; we did not trace the step. |
| 81096028 | A host was paused for 50 s while the VM moved dozens of times. It probably passed the limit of 32 earlier stays on one host. |

The first row is the largest class, at about 3 seeds in 100,000. We keep it: picking the later report gave wrong translations, because a
paused gateway can make a dead flow look the latest. Choosing a socket's public port by a hash would make such disputes rarer, but a DNS
client needs a port that is hard to guess.

Any change to the simulator's draws moves these to other seeds.
