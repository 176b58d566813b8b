# Key rotation and absent hosts

## The problem

A step of a rotation needed every enrolled agent to be connected at one moment. This was found by reading the code for a fleet of 40,000 hosts. It has two effects:

- One dead host that nobody retires stops the daily rotation of every key for ever.
- If 0.1% of the hosts are down at any time, all are up 2% of the time among 4,000, and never among 40,000. So no dead host is needed.

The wait was deliberate. A host that hears no relay still forwards, and [once lost its traffic after an hour](bugs/T8-cut-off-for-an-hour.md).

## The options

| design | verdict |
|---|---|
| Go on after an hour, as after a retirement. | That is the earlier bug. |
| Let each step wait for a day. | With one dead host, every step of every key would wait for a day. |
| **Count each agent's absence, and pass it after a day.** | Chosen. A dead host costs one day once. Each step also takes what each agent *has* applied, which the API servers already kept for released addresses. So the agents need not be connected together. |
| Pass only a host that no gateway hears. | It would tell a dead host from one that is cut off, and could pass it within minutes. It needs a new report from every gateway. Not built. |
| Let a tenant's key wait only for that tenant's hosts. | The fleet's key needs all of them anyway, and a host holds a tenant for as long as it is among a port's last 256. Not built. |

## What must not leak

- **A retirement that the store has lost.** After a restore into a wiped store, an absent host may hold the only receipt of one. The second step forgets that receipts are wanted. So a restored keyring passes nobody, apart from the hour after a retirement that it had before.
- **The old keys.** The others delete them, so the passed host, or a thief with its disk, can speak to nobody who is current. A packet has only two bits of a key's number, so after four rotations it names a key that exists. It then fails authentication. `a_host_that_rotations_have_passed_exchanges_nothing_until_it_has_heard_a_relay` tries all four.
- **Addresses.** Their release still waits for that host. Passing it changes only keys.
- **A zone without relays.** Its hosts may all be forwarding. So several agents are passed only if they are at most a tenth of the fleet.

A retirement gains too: its rotation no longer waits an hour at each step for a host that has been dead for a day.

## What it costs

- A host that forwards without any relay for over a day is then cut off from the others. An alert names it from 15 minutes on.
- Each host that goes down can hold up one step for up to a day. A large fleet nearly always has such a host, so its keys may live for up to three days.
- Each API server counts by itself, in memory. If all of them restart every day, nobody is passed.
- Two hosts that were both passed still talk to each other under the old keys, as any two without relays do.

It is tested on the writer's and the datapath's real code with a simulated clock, and was not run for a day on real processes.
