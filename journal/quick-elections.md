# Noticing a frozen leader or relay within 50 ms

**The problem.** A frozen leader cost every write 420 to 470 ms. Four fifths of that was detection: up to 100 ms until the next ping, 150 for its answer, and 125 in which
a follower had to stay without a leader after `ForgetLeader`. [The earlier entry](failover.md) held that shorter times were impossible, since sound virtual machines often stall for 80 ms.
That is true only if a false alarm is expensive. So the order of work was to make it cheap first, and then to hurry.

## What made a false alarm expensive

These came from reading the code. None was timed by itself.

| cost | remedy |
|---|---|
| `ForgetLeader` left a sound follower without a leader for up to a heartbeat. It dropped the reads that it was passing on, and failed its health check. | It is gone. A log that goes on growing is the second opinion now, and costs nothing. |
| A candidate whose log had meanwhile been overtaken lost the election, but had deposed the leader. Nobody led until Raft's timer, 0.6 to 1.2 s later. | The supervisors go on comparing their logs while an election is open, and the longer one stands at once. |
| A relay found the new leader only after its next read had waited for 50 ms, and it reads every 200 ms. | Each client keeps a call open at each member, which is answered at the first commit of a new term (`etcd/terms.go`). |
| A write whose leader was replaced slept for 20 ms before it was sent again. | It goes as soon as there is a better route. |
| Of five members, a frozen follower held up every round of the canvass for 100 ms. | Once a majority has answered, the rest get 20 ms. |

No write was lost in an election before, either: it is sent again, and its guard holds only once. A transaction that changes no tenant has no such guard, and its outcome stays unknown.

## How long to wait

`Patience` is one and a half times the longest recent delay, between two bounds, and it halves at a fixed pace. Both detectors use it.

| | probes | least; most | halves every |
|---|---|---|---|
| a follower, for its leader | every 20 ms | 30; 300 ms | 3 s |
| a relay, for a peer that is behind it | every 10 ms | 40; 120 ms | 10 s |

It starts at its most, and for the store it does so in each term. That bounds the harm with no further rule: a second quick election needs about 10 s of punctual answers first.
It also means that the short-lived clusters of the tests mostly see the old times. A relay on a noisy machine now gets twice the 60 ms that it had.

**A flaw of the first version,** found by reading it again: with a steady round trip of 40 ms, each halving took the patience below that until the next answer. It now never falls below what the latest answer needed.

Options that were not built:

- *Doubling after each false alarm.* It learns only from elections, and a late answer says the same for free.
- *A detector inside etcd.* It would save two local handshakes, and would not work with an etcd of the operator's own.
- *Relays that probe each other all the time,* so that a lost zone's relays are found out during the election and not after it. That saves 40 ms, and an idle relay would never sleep.
  Hosts that [prefer their own zone's relays](zones.md) get the same for nothing.

## Figures

All ran on four cores of a machine whose load was 40 to 80, and each is one run. The slowest change in the 5 s after a fault is in ms, without the calls that a frozen API server held.
The runs have 30 hosts and 33 changes a second, so a fault may meet no change at its worst moment.

| `corvale-zones` | before | after |
|---|---|---|
| the zone freezes | 420 | 53, which met no write in flight |
| the zone dies | 236 | **419** |
| false alarms in 39 calm s: elections; moves | 0; 0 | 0; 22 |

In the worse run the election began about 0.1 s after the kill, and the write was saved 0.25 s after that. The cause was not found. The benchmark erases the zone's disks on the same cores just then. A second run, with 20 hosts as four machines, gave 114.
The 22 moves came within a quarter of a second, from all of the zones' relays.

`corvale-failover` gave 49 and 123 for a leader that dies and freezes, 71 and 112 for a relay, and 46 and 135 for half of the control plane. Its median change took 25.

A script outside the benchmark makes one change of each kind 3 ms after the fault, with 24 hosts:

| | calm | saved | on all hosts | `ACTIVE` | `ACTIVE` as the fault ends |
|---|---|---|---|---|---|
| the leader freezes | 69 | 139 | 124 | 170 | 129 |
| the zone freezes | 42 | 129 | 259 | 265 | **382** |
| the zone is cut off | 53 | 80 | 72 | 130 | 228 |
| the zone dies | 104 | 80 | 144 | 155 | **543** |

Its relays have no zone, so the other zones' hosts had to leave them. The returning zone starts on the survivors' cores, which may explain the last column.

In the benchmark the zone's *return* cost more than its loss, 0.8 and 1.1 s. Those calls went to the returning API server, which listens after 200 ms if the store is under 32 MiB,
and needed 0.85 s to read it on the crowded cores. A large store keeps it shut until it has read that. Reading that code showed a race: the refusal of the zone's own member,
which is still down, could come before any other member's handshake, and made the server take the store for down and listen at once. Every member must now have been tried.

## A leader that is only somewhat slower

On many machines, one leader had bare round trips of 8 to 12 ms where the others had 3, and every transaction took 33 ms for a whole run. It was never relieved: it answered within 25 ms,
and it was busy, so its slowness might have followed the leadership. No measurement from outside tells a slow machine from a loaded one. A handover does, and is cheap.
So a member takes over on trial after about 10 s of that, once in 10 minutes at most.

With the leader's etcd stopped for 22 ms in every 25, the median change took 27 to 51 ms in each second. The trial came after 13 s, and from then on it took 8 to 12. That is one run, and it has not been tried on many machines or under overload.
