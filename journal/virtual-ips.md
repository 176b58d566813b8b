# Virtual IPs, and addresses that no port lists

In release 0.2.0 an address that two ports had as a pair stayed with one of them, whichever guest keepalived elected. Its floating IP reached neither.
A failover is needed most when machines fail, so it cannot wait for the store.

## A numbered claim

A guest's announcement becomes a claim with a higher number than any that its host knows. The host sends that to the tenant's hosts and the gateways, and repeats it until it sees it saved.
The highest claim of a port that may have the address wins, so neither order nor duplicates matter.

A floating IP could have moved with the claim, as it does between ports. That needs the old host to stop translating before the new one starts, which nobody can ensure without the store.
Instead every port that may hold the address translates it alike, all the time, and a gateway only picks the receiver. Two gateways that disagree then cause no second translation.

## Two masters

| option | result |
|---|---|
| A rate limit on moves | the address still moves for ever, only slowly |
| **Refused announcements count against the limit too** | it stops after 16 moves, for as long as both announce |

Damping can refuse the survivor's last announcement. A master whose host was cut off may also never announce again. So the host of a guest that has lost an address asks it whether it still has that.

| option | result |
|---|---|
| Claim again if the own guest answers | two masters flap again |
| Ask every candidate all the time | by its documentation, Windows takes a probe during its own for a conflict (not tried) |
| A gateway answers an old claim with the later one | gateways would speak for VMs, which they may not do anywhere else |
| Ask both guests, and claim if no answer comes from the holder | wrong: [see below](#silence-is-no-answer) |
| **The same, but only the holder's own host may call it silent** | kept |

## What the simulator found

The first 600 seeds of the kind `segments` had five that ended with an address at the wrong port. 2abe55e8 mends their causes:

- A VM that moved away left its unsaved claim unrepeated. Now its old host goes on repeating it, and any of the port's hosts may have it saved.
- The questions above did not begin anew when a device was attached, or another claim came.
- A host that had missed a claim could give a later announcement a lower number. Now a number is at least the Unix time in milliseconds. A wrong clock costs only that gain.

The last alone took seeds 10,000 to 12,999 from 8 such ends to 4. In three of those a host seems to have rebooted with an unsaved claim, which others keep for 10 s. The fourth had a silent master that had moved.
A later seed of that shape showed why: its outranked claim was never saved, and its new host had rebooted, so nobody asked the guest. Now a port's pairs decide whom to ask, as well as its claims.
That mends the case, but gains nothing that a sweep shows: 7 of 7,400 seeds ended so before it, and 8 of 5,000 after. In most, a gateway seems to keep a rebooted host's claim.
Renewing the holder's claim at each announcement would mend that,: [see below](#every-announcement-is-a-claim).
No seed leaked, doubled or missed a broadcast. One reported a second translation. Its trace shows a SYN of a destroyed copy of a VM still under way, which is the false alarm that 3a23dc06 mends.

## Silence is no answer

A keepalived that is killed leaves its address on the device, so two guests answer for it for ever. The first design assumed that a guest which answers is a master. Real guests showed two wrong answers.

**The holder's agent stopped for 2 s, and the old master kept the address for good.** Its host had taken a missing answer for a no.

| option | result |
|---|---|
| Keep that rule, and let the last announcer take the address back | every restart of an agent sends the clients to a stale master for a while |
| Also ask the holder for its fixed IP, and count only rounds in which that answer comes | needs no new message, but by arithmetic 1% of loss moves the address wrongly about every 9 hours |
| **The holder's host says `Lacks`,** after three probes of its own guest | kept. The doubling wait between hosts that cannot reach each other is gone |

A paused guest is silent to its own host too. So a claim also carries the number of its guest's last announcement, and one that was won by asking yields to any later announcer that answers again.
The price: if the holder's host dies while another guest is master already, the address waits for that guest's next announcement. Nothing tells that guest from one with a leftover address.

**With `use_vmac` a crashed master never lost the address.** Its kernel answers the new master's announcement with a unicast reply whose sender and target are both the address, and that counted as an announcement. Now a reply counts only if it is sent to everyone.

## Every announcement is a claim

A holder's announcement used to repeat its old claim, which cannot outrank a rival's that its host has missed. Now it makes a new one, at most once a second.
Saving each would let a guest that announces every few seconds write to the store for ever, so a renewal is saved only once it has passed a rival's claim. Otherwise it lapses after 10 s, on its own host too.
My first version renewed at every frame, and sent the number later. A test without clocks then lost a real failover to a number that no other host had heard.

Seeds 10,000 to 14,999 ended with an address at the wrong port 7 times before these changes, and twice after, while a renewal was sent only once. In both, a gateway had missed that message. It is now repeated like any claim, and both pass.
A new seed, 21278, still ended so: a gateway was cut off through all the repeats, while the rival's host lost its power.

## Every claim is saved

Seeds 21278 and 11267 had one cause: a renewal was the only claim that could end without being saved. Its host judged that from the rivals that it knew, and it had missed one.

| option | result |
|---|---|
| Repeat a renewal until it lapses | not built: a cut of over 10 s brings the case back |
| Forget an unsaved claim once its repeats stop | not built: with the store down, a restart of the holder's agent would send clients to the old master |
| **Repeat every claim until it is saved, and ration the writes** | kept. A guest that announces every 3 s causes one write a minute, and one message a second to each agent, as before |

That removed the lapse on the holder's own host, the test of whether a renewal had passed a rival, and the code that defended one.

Further sweeps showed two more guesses. A first master whose only announcement was lost was never asked, since nobody had claimed the address. And an outranked master that was paused for a second
counted as having given the address up, for good. To ask it for ever would upset Windows' check for duplicates, so it is asked again at its next frame.

One history is left, and needs three faults. A rival's claim is unsaved, its host loses it, and no agent hears the master announce the address after that. Other agents then keep that claim for 10 s.
An agent could renew its guests' claims whenever it starts, but a crashed keepalived's leftover address would then win after each restart.

## Time

In [the run that timed broadcasts](broadcast.md#cost), with the store up, the last VM had a failover's announcement after a median of 0.6 ms among 10 hosts.
Among 4,000 it was 63 ms, and 74 ms for the worst of six.

[Later runs](figures-of-features.md#virtual-ips) added the floating IP and a dead store. They had no quiet machine. The last was of `68a820b1` and was stopped before its last cell; the others had the `ci` profile or `cf8b3dca`.
Among 4,000 hosts a dead store made the last host 2.5 to 4 times as late in each of three runs, so load is not the only cause. Without a store, the agents together used 5.7 cores in place of 2.1, and the relays 2.8 in place of 0.9.
Among 300 hosts the agents' CPU doubled too, with no claim to repeat. The cause of that was not found.

## Addresses that no port lists

Behind a port without port security there may be thousands of addresses and MACs, which come and go. Claims for them would turn a guest's frames into writes to the store.
So each host only caches them, as a switch does, and asks the network's open ports again when it lacks one.

## How often a seed fails

Each row is a sweep of new `segments` seeds. The first two were stopped early, so their sizes are lower bounds.

| after | seeds | lost a connection | ended with an address at the wrong port |
|---|---|---|---|
| tables are released by name, and every claim is saved | over 560 | 3 | 1 |
| the simulator excuses a term that the store cannot vouch for | over 4,900 | 4 | 1 |
| an abandoned run releases nothing | 6,000 | 2 | 3 |

All three losses of the first row were of the kind that is now excused, as were two failures in 7,000 earlier seeds. So the excuse hides several seeds in 10,000, and gains the product nothing.
Two of the last row's three were paused masters. The simulator's idle guests send no frame, so it can still report that case.

One seed reported a shared translation, wrongly. An unanswered SYN had opened its connection anew under a term, and that SYN was lost, so the check never saw the new port. The check is unchanged.

## A silent guest's claim is withdrawn

The history that was left had a fix: the rival's own host knows that its guest lacks the address. After three unanswered probes it now tells all agents, which go back to that port's saved claim.
An arriving guest is also asked about claimed addresses under a wide pair. Seeds 6000004101913 and 6000004103928 are clean.

In 6000004301873 nobody asked the rival. Its host came back from a power loss to a config without any claim, so that port held the address as the oldest with a pair, and a holder is not asked.
The master's claim came with the next version, and a move asked only guests that have a claim. The gateway kept the forgotten one for its 10 s. A move now also asks the port with the oldest pair.

Asking every guest that may announce the address was not built: among 1,000 hosts with wide pairs, each new address would cost three million withdrawals.
So the 10 s remain if the rival has only a wide pair, or if all three copies of its withdrawal are lost.
