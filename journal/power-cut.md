# A power cut that one store member does not survive

[The rule](../docs/internals/reboots.md#while-a-store-member-stays-dead) and [the procedure](../docs/operating/power-cut.md) are in the manual.

**Release 0.6.0 deleted the interim copy that this entry describes.** [Its last section](#the-interim-copy-goes) says why, and what took its place.

## The problem

A review cut the power of three zones, and left one store machine off. No VM reached any other until an operator forced both remaining members, although their disks were intact.
Each half was a known rule. A rebooted member does not vote until all have reported, and a rebooted agent forwards nothing until the store or all relays have confirmed it.
A machine that does not come back is common after a power cut.

## Writes cannot resume by themselves

Call the dead member C. In these two histories A and B hold the same bytes, and so does every agent:

1. The power fails at revision 50.
2. B is cut off. A and C save revision 51, and the caller is told. The power fails before a relay hears of it, and A comes back on an image of revision 50.

Whatever A and B do in the first, they do in the second. If they elect a leader, its term is higher than C's, and C's write is overwritten when C returns.
So no rule starts them in the first without losing a confirmed write in the second. The model finds such a history as soon as two reports are allowed to suffice.
Only a counter that a disk's rollback cannot reach, as in a TPM, could tell the two apart, and it would have to rise with every write.

So writes wait for C, or for the operator's word. That word used to be `force-start` on each member, with a fleet file, and it began an epoch with 20 minutes of quarantine.
`meshgate give-up` is one command, and does what an empty replacement for C has always done.

## Forwarding can

Forwarding overwrites nothing, so C's writes stay safe. The question is only which config is served, and how a wrong one is noticed.

| option | verdict |
|---|---|
| Each agent goes by its own disk. | That was 0.2.0, and [it leaked](three-rules.md). One old disk is enough, and hosts disagree with each other. |
| A and B form a second cluster on copies of their files. | It gives the same config as the last row, at the cost of a second Raft network that must never meet the first. |
| Serve what both logs have, or what a disk marks as committed. | It lacks confirmed writes on intact disks: B may have lagged, and etcd does not sync its commit index. |
| Serve that, and go further only as far as an agent's disk proves committed. | Nothing unconfirmed is ever served. But a deletion that was confirmed just before the cut comes back, and relays need a second way to advance. |
| **Serve the whole of the most advanced log, and pin its end.** | Chosen. With intact members it has every confirmed write, whatever the agents' disks hold. |

All but the last were argued, and not built.

**The pin.** That log can end in writes that were never committed. If the store later went on without them, it would give the same versions to other writes, and hosts would differ from it for good.
The first draft had each member heed only its own note of that. The model has a history of nine steps against it: A's disk goes back, and A and C start without B. So every member heeds every member's pin.

**The witnesses.** The copy lacks a confirmed write only if A's disk is old *and* B never had the write. Here is what could then go wrong, and whose disk shows it:

| a lost write | what it would let through | who has it on disk |
|---|---|---|
| a rule, group member or port was removed | packets that the tenant had forbidden | the hosts that enforced it, which stay dark; for a rule, the gateways too |
| an address changed projects | the new project's callers reach the former one | every gateway, for at least the 20 minutes of the hold-down |
| a host was retired | it is served, and holds the keys in use | every agent |
| a key was rotated | the earlier key is used again. No nonce is, since salts and sequences [do not come from the config](../docs/internals/tunnel.md#nonces-and-replays) | every agent that has the key |

The copy never counts as fresh, so no session is opened by its date, and every first packet needs a challenge.

A relay first only looks at the offer. It takes the copy once the gateways have spoken and nobody is ahead. So a copy that is refused reaches no agent, and leaves no pin that could hold up C's return.
Waiting for every gateway would fail just when it is needed, since the dead rack may hold one. After 10 s half will do.

**A member that has kept its power** would still vote if C returned, so it cannot pin anything. If relays go on asking for 3 s, it stops its etcd and waits like the others.
That costs the proof of its disk: should the other then die and C return, it waits where it would have served.

**What no design can see** takes three faults at once: an old member's disk, a lagging other member, and no sign on any agent's disk that is heard.
The two histories above show that no design closes it, short of staying dark. The model has it as a test.

## With every member back

At 90,000 VMs the store served only after 8 s. A rebooted member takes no client until its database has been compared, and that probation ended with a restart, only to move etcd to its public port.
Our build of etcd now opens that port on a signal. The restart had needed a proof of its own against a rollback, and turns among the members, and all of that is deleted.

## Results

All ran on eight cores of a machine whose load was 100 to 170 on 32, with unoptimised test builds. So the times are long, and only those side by side compare.

The store alone, with 90,000 VMs in a database of 104 MiB. Each figure is one run, and the three kinds took turns.

| seconds from the start of the processes | a member serves | the members' CPU until then | a relay has loaded it |
|---|---|---|---|
| all back, with the restart | 14.0, 11.0, 10.2 | 33, 27, 31 | 16.2, 14.2, 12.9 |
| all back, without it | 7.9, 4.7, 6.5 | 20, 14, 19 | 10.5, 6.6, 8.4 |
| one dead: the interim copy is ready | 8.2, 8.5, 7.0 | 14, 14, 15 | not run |

The review's script, with one member dead, now has its last VM's first answer after 3.7 s. `corvale-power` gives the time until the first, median and last VM reaches another:

| hosts, VMs | all back | one dead |
|---|---|---|
| 20, 450 | 0.8, 1.0, 1.3 s | 2.5, 2.7, 2.8 s |
| the same twice more; invalid, since the generator ran 1.4 s late | 2.1, 2.5, 2.9 and 1.8, 2.1, 2.5 s | 3.9, 4.4, 4.7 and 3.2, 3.4, 3.8 s |
| 80, 1,800; invalid, since the generator ran 2 s late | 1.8, 2.3, 2.7 s | 2.9, 3.7, 4.4 s |

No run showed a leak or a wrong delivery, but none passed either. The first failed on 76 resets that the benchmark did not yet know, and the invalid ones lost 1,241 to 9,110 connections.
In the last, some VMs reached the outside only after 6.7 and 9.3 s. A run with 90,000 VMs on 150 hosts did not get past its start on that machine.

A member waits 1 s before it offers a copy. It reads the copy in ranges, since a listing needs a second member.

## What went wrong

- The supervisor offers the copy on etcd's own port, since firewalls already let relays through there. At first it refused etcd's clients with a TLS alert. Relays and API servers take that for wrong credentials, so one that started late ended at once.
  An existing test of the store caught it. The port now just closes such a connection.
- Somebody who had written none of this found two leaks. One relay's objection did not stop the others, so the members now refuse the copy to all.
  And a deposed leader's unconfirmed writes took its revision past the witnesses', although it lacked a confirmed deletion. The model had excused that, since it too compares only lengths.
  A first fix compared each tenant's version as well (390f27f8). That left the case in which both sets of writes were the same tenant's: a deleted rule came back, and `give-up` lost the deletion.
  Refusing a tail that only one member has would have been simpler, but a lagging member makes that the usual case. So each batch with a change now names the term of Raft that the store had applied, and agents keep that on disk.
  An applied term is on a majority of logs, so an intact majority's most advanced log never ends in an earlier one. The comparison of versions is deleted.
  The model now compares terms too, and requires that the copy holds what a witness has had from the running store. Without the term it finds this bug with logs of two entries.
- The first form of that requirement covered all that a witness's disk holds, and the model refuted it in ten steps. An interim copy names no term. So an agent that has a confirmed write only from such a copy
  cannot tell it from a deposed leader's log of the same length, after a second cut with an old disk. With the copy's term on the agents' disks, a search with two entries found no such history. That is not built.
  A witness also cannot tell one unconfirmed tail from another, if the member that pinned the first comes back on an old disk.
- At first a gateway with an empty disk did not count as heard. A cloud whose gateways keep no config would have stayed dark, waiting for evidence that does not exist.

## The interim copy goes

An outside test played the three faults above, and a deleted rule admitted packets again (LD3). One disk of three was old, which is inside the fault model. Six more bugs were in the copy's machinery, most of them hidden by rigs whose dead machines refused connections.
The copy is right only if no disk is old, and then the members could simply vote. So the choice belongs to the operator, and there is one mechanism for it.

| option | verdict |
|---|---|
| Keep the copy, as an option. | It needs the same word as `give-up`, brings no writes back, and keeps the pins and the six bugs. |
| Always wait. | Safe, and the default. The site is dark until one command. |
| **Let the operator give the word in advance.** | Chosen, off by default. With one silent member, VMs talked after 12 s beside a member that had kept its power, and after 16 s beside one that lagged (one or two runs each, three members, five shared cores). The copy took 3 s at best, and 16 s to for ever beside a silent machine. |

Witnesses know revisions, and members know places in the log. Three ways to compare them were weighed, and only the last was built:

- Give witnesses the log's index. etcd's watch does not name it, and agents of earlier releases would not keep it.
- Start the members on probation, and compare then. The election alone would put the dead member's log behind theirs.
- Apply the log to a copy of the files. That code existed for the interim copy. It needs room for a few seconds.

The word in advance does not ask whether the files look like a copy. A container that changes their owner at each start would then never go on.

The model was rewritten along with the code. It refuted one rule: a member that gave up the same peer twice kept its first note of where the logs ended, although a disk may have gone back in between. It now keeps the lower one.
With logs of three entries it also showed a limit. If the old disk has forgotten an election, a false word can give one term two leaders. The returning member's log can then pass for the most advanced, and neither witnesses nor notes can tell.
That stays open, outside the fault model. Raising the term far at each give-up, as a forced start does, might close it, and was not tried.
