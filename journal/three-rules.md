# Three rules for reboots and restores

[The rules](../docs/internals/reboots.md) as they stand are in the manual. This is why they replaced those of 0.2.0 (70bddfae).

## The problem

0.2.0 tried never to wait. A rebooted agent went by [its disk](reboots.md), [other gateways](vouching.md), and then any peer as a witness
with a veto. After a restore, gateways asked each other who had had which port, and one that heard too few peers stopped itself.
Each bug in that got a further rule, until there were 13 messages, 14 timers and about 5,000 lines for it.

Eleven wrong answers were still listed as known issues, most as impossible to fix. In the worst, a gateway on an old disk that reached no witness
delivered an address to its former tenant: 61 packets on real processes. A new simulator check, that no version goes back over a
reboot, failed 151 of 1,800 seeds. All had one cause. A node lacked a fact, could not reach whoever had it, and took silence for an answer.

## After a reboot

| option | verdict |
|---|---|
| The disk, with witnesses (0.2.0). | Forwards 1.2 to 1.6 s after a reboot in any outage, and leaks when no witness is in reach. |
| A lease on a relay's copy. | Unsound. A relay is cut off, a rule is deleted, the host applies that and reboots, and that relay hands the rule back. A rule has no quarantine for a lease to hide in. |
| A relay that has run without a break. | Fails alike: a cut-off relay has. |
| A flag to trust the disk. | A gateway that used it could hold less than it had confirmed, and every other rule rests on that. |
| **The store's leader, or all relays.** | Kept. Both proofs existed already. 0 of those packets, and 0 of the 1,800 seeds. |

The price is a real one. With the store's majority down and a relay dead or restarted, a rebooted agent is dark. Relays share machines with
the store, so that is the usual outage. With the store up, a reboot took 0.3 to 0.4 s in place of 0.2 to 0.3 s, three runs each.

Two holes remained in the proofs themselves, and both were mended by removing an assumption. The relay took the agent's uptime off its own clock, so a clock
that stood still in a suspend let an old confirmation count. It now wants one from after the hello, which costs up to 200 ms and made its 750 ms
wait needless. And the roll call trusted `--relays`, which an old disk can shorten. Relays now say how many they have heard of. Comparing addresses
would be stricter, but each agent may know a relay by another address.

## After a restore

| option | verdict |
|---|---|
| A gateway that hears too few stops itself (0.2.0). | Leaks if it is cut off with most hosts, and stops a sound gateway if most hosts are dead. The two look alike. |
| Hosts refuse packets of an old epoch. | A stale gateway and a stale host can be cut off together. |
| Gateways hold a lease from the store. | An outage of the store would end all outside traffic. |
| **The epoch stays closed until every gateway has it or is retired.** | Kept. The history "restored and changed, while a gateway runs on unaware" no longer exists. |

That needs the true list of gateways, which only the operator has after a loss. Three places to apply the fleet file were weighed:

- The API servers, from a key that the restore leaves. Relays would serve a retired host until then, or need a state of their own to refuse.
- The restore's merge of records. That would repeat how enrolment takes ids and how retirement shuts keys out.
- **The writer's own enrolment and retirement, run on the staged fleet.** Kept. The store's crate now depends on the writer's.

A forced start cannot simply run `new-epoch` afterwards, because several members may have to be forced before any answers. So its supervisor keeps the file,
and writes it in the transaction that closes the store.

A name that the file lists at another address is retired with a count of one more, and not with the epoch's. The epoch's count would also revoke
the certificate of the machine that has that name now.

Founding could have been `new-epoch` on an empty store. But that waits for its minute and then holds every address down for 20, and a new cloud has nobody to protect.
So `init` is a separate statement, and the only one that skips the quarantine.

## What a gateway keeps

With those two rules, one gateway's confirmed config proves who has had what, so gateways no longer ask each other. The first version (5b010914) held every floating IP for 4 minutes,
since one moves between VMs without any gateway's confirmation. Keeping those that have the same VM showed no wrong answer in 5,400 seeds. It can still happen, when a gateway
has missed the move, and we count that as a move back. With the quarantine taken out altogether, 4 of 540 seeds gave an early reply, so the checks do see it.

In 24,300 seeds with 26,598 restores, rules 1 and 3 gave no wrong answer. On the same 10,800 seeds 16 lost a connection, against 20 before.
With all three, 3,600 seeds with 808 restores gave none either. The simulator has no wiped store, so the fleet file is tested only on real processes and in the writer.

## What went wrong

- The first version dropped three fields of the gateways' reports. 0.2.0 refuses a report without one of them, and lets no address begin its quarantine without another.
  The schema's test caught the first. Upgraded gateways now report that their disk has everything, which is true in the sense that matters: they never serve from it.
- A gateway that was stopped, retired and enrolled again went on from its old log, since its machine had not rebooted. Addresses had changed hands without it.
  Its rollback guard now names the enrolment too.
- A gateway that had lagged before a restore kept less than the other, looked healthy, and dropped its share of a new floating IP's packets for the whole quarantine.
  Comparing how far their configs had got would have withdrawn all but one over a change in the last moment. They compare how many claims they hold back, and at least half stay.
- Ranges were granted during the quarantine of ports, from the top and around those that a server remembered, although no gateway would carry them. A busy VM grew into one, and 65 to 95% of
  its new flows were dropped while its kept range had room. Now none is granted, and that memory is deleted.
  A VM that opens 10 UDP flows a second to one server is now fully served for about 50 s, until its 512 ports are taken, and then stalls as it would without the store.
- A fleet file with a typo retired a live host for good. An open store now refuses a file that retires anyone, unless told.
- A relay that had restarted onto a wiped store answered a roll call as if it held a copy.
- `meshgate fleet` on a wiped store printed an empty list, which would have retired everyone. That store now refuses to list.
- The launcher first founded only once for each folder, and so could not start again after its store was deleted. No agent outlives a local cluster, so it founds at each start.
- It also waited for the API before it started the gateways, which a closed epoch waits for.

## What each deletion gains

| gone | because | gain |
|---|---|---|
| witnesses, vouching, lists of given-up ports and deleted rules, signed attestations | rule 1 | one signature library less, and no stolen agent can object to a reboot |
| the wait of up to 250 ms for the config disk, and room held on it | rule 1 | no change and no reuse of an address depends on a disk |
| fencing, earlier epochs, forgotten gateways | rule 2 | a running gateway never stops for lack of company |
| port inquiries, giving ports back on a gateway's report, unused top ports | rule 3 | a gateway needs no timer and no clock. New VMs lose their NAT for 4 minutes after a restore |
