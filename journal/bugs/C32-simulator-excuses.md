# C32: the simulator could not see three kinds of bug

**How it showed.** A restore excused every connection that it met. All machines shared one clock, which never restarted. And with the gateways' rest of ports switched off, `early-reply` found nothing in 4,000 seeds.

**Cause.** `early-reply` judged only delivered packets, and the wrong VM hardly ever has a flow for one.

**Fix.** Each agent has its own uptime of up to a year, which a reboot starts again; that showed [C31](C31-echo-of-an-old-clock.md). `early-reply` also judges whom a gateway sends a reply to, and servers speak just
after a restore. The excuses for a restore, a lost disk and a retried write are narrower. Connections that are lost in a restore are now counted, under a ceiling of their own.
These excuses are all that are left.

No wrong answer is counted for:

| what | why |
|---|---|
| A second translation of a connection that is closed, or idle for its time | Its next datagram is a new connection. |
| A reply that reaches a port's next user after the rest, or a second connection with the same tuple at the same server | The rest is 0.5 s here. [The real one](replies-to-next-user.md) outlasts every flow of datagrams; for TCP this is N25. |
| A packet for an address that its tenant has made a floating IP of another of its own VMs | The tenant has asked for that, and the new VM's rules judge the packet. A restore that does so is no excuse. |
| A client's datagram that reaches whoever now has the address | It opens a connection, and the receiver's rules must allow it. |
| A server's first answer once the called address is gone | It opens a connection to the outside. Its receiver is checked, and its VM must have had its source. No verdict is, since egress rules are not simulated. |
| A reply on a device that the guest has left | No guest can read it. Leaks and duplicates are still checked. |
| An earlier connection on a range that is gone, if a new one shares its port | The range was lawfully taken away. The new connection has no excuse. |
| The write that hands an address back in a restore, or gives a VM its earlier ports as a resting range | The store cannot know who had them since. Their packets have no excuse (`checks/rests.rs`). |
| A call to a public address that leaves for the outside | A gateway that knows no owner must send it on. |
| A verdict that a later version allows | A flow may have been judged on another host, which had that version. |
| An older version after a lost rollback guard, or a tenant with no VM on that host | The agent has nothing to compare with. R2 and Rb have the witnesses' tests. |
| Another answer to a write that was first sent before a restore | Its receipt may be erased. |

No lost connection is counted for:

| what | why |
|---|---|
| One whose port, rule, address or range has gone, or whose guest is not bound where it runs | The config does not allow it. A range that comes back after a restore is no excuse; one that does not is N26. |
| One that has been silent since a move, if a restore came before 1.5 s without a fault had passed | The restore erases the list of hosts to ask. |
| One whose VM's host has lost its disk, or an earlier host before such 1.5 s | Promise 3 says to drop it. UDP must still come back from the gateways. |
| That UDP too, or new UDP, if a gateway has also lost its record, or the guest was saved over a reboot in the outage | Nobody can confirm the translations. |
| New TCP after a power loss in the outage, with such a gateway or a restore | No range is known to be unused. |
| Any in a run with tables of 64 flows | A full table drops. |

In the outage, the second host of an unrecorded move restarts and does not reboot, since the guests are silent there and it could learn of the move from nobody.
Before the first audit, a guest that has migrated is announced once more. A change may be late only for an agent that is down, or has no working relay or store.

**Test.** With the rest of ports switched off, 2 of the first 3,000 ordinary and mixed seeds give `early-reply`, the first being 603. `tests/seeds.rs` demands that clocks restart.

**Cost.** Every seed now plays another run than before.
