# Claims for a load balancer's UDP flows

## The problem

A chooser took "I know nothing of this flow" for "it is new", and a member's host took any datagram. Members reported flows to gateways and listed them for choosers that had started, and eight fixes by case had not closed the gaps
([the earlier story](load-balancers.md#datagrams-and-a-second-gateway)). The simulator judged the outside's datagrams only while nothing failed. Judged always, 26 of 1,300 seeds changed members.

## The options

An outside review compared seven designs in a seeded model, on 60,000 flows.

| design | flows that changed members | what else speaks against it |
|---|---|---|
| Reports and lists, as in 0.3.0 | 93 | |
| A pure hash | 9,394 | Any edit moves flows. |
| The hash's member hands over | 176 | A drained member's dead host stops all new flows. |
| All gateways acknowledge | 5 | One dead gateway stops all new flows. |
| Leases with numbered reports | 57 | One dead host does. |
| Every new flow asks every member | 0 | One dead host does. |
| **Claims: all gateways vouch, or else all members** | 0 | A round trip for each new flow, and 13 times the messages for a busy one. |

Five things were built more simply than that review had them. Only the first is in the model.

| the review's rule | what was built |
|---|---|
| A witness is silent for 3 s after a loss, and a new gateway until all others know of it. | A member that is asked notes the claim too. A silent new gateway would have waited for a dead one. |
| A restarted gateway is silent until the store has confirmed its config. | It never vouches for a member that its config lacks. So it serves through an outage of the store. |
| Config says since when a member is up, and one write turns claims on. | A host remembers when it last saw a member written. A claim travels in `Seek`, which 0.3.0 answers, so there is no switch and no old code. |
| A loser returns its datagram. | It drops it. A chooser that knows of its own gap searches first, so only one that has missed a claim loses a datagram. |
| Gateways save their notes. | They do not. For 192 s after a restart new flows ask the whole pool, and wait for a dead host without a monitor, as they did at that gateway before. |

Two more were thought through and dropped. Numbered terms in place of the leases' ages need the term of a silent member, which may be known nowhere. And without leases, a member that was passed over in silence never learns it.
Leases count on the machine's clock: the host's own stands still in a restart, and would make a dead host's lease the latest.

## What the model found

The model and the code were written side by side. Its first search found a wrong history in 11 steps, which the code had too: a claimant asked a member before any witness had noted the claim.
That member said no, restarted, and claimed unseen. Members are now asked only after a witness has answered.

## What the simulator found

It now judges where datagrams arrive, under every fault, and half of its UDP pools have a monitor. In the first 300 seeds, 16 broke the table's counts: a renewal whose witness was the same host
had changed the flow under the packet in hand. A claim now begins only after that packet is stored. One flow changed members after its member had rebooted, which ends the socket and is now excused.
Three picks failed the check of health, which does not know that any frame of a guest passes a UDP monitor. They were not traced to the end, and that check stays with TCP.

## What no design can keep

**Every copy is out of reach.** A was the only member. Now it has weight 0, and B has come. The gateway g1 and B hear nobody else, and get a datagram.
In one history g0 and A have answered this tuple while cut off. In the other they are dead, and the tuple is new. g1 and B have seen the same in both, and B is wrong in the first.
So while one gateway alone may serve, the datagram must be dropped. The same holds if g0 has lost its notes or A its table. 0.3.0 guessed here, so beside a dead gateway and a dead host without a monitor it opened flows that now wait.
Claims hold back more than the proof demands: all new flows, and not only those that A could have had. Narrowing that needs every earlier pool in config.
Letting the hash's own member open a flow unasked was thought through too. The other side of a split would do the same by an older or newer pool, and A's open flows outlive all notes on B's side. So that is not safe either.

**A split under a monitor.** g1 and B hear neither g0 nor A. If those are dead, A's flows must move to B. If they are only cut off, A goes on answering through g0.
A border router that uses both then gives one flow to two members. The only other choice is no failover without a majority of gateways. When the split ends, the later lease keeps the flow.

## Cost

- A new flow, or one that was idle for 2 s, waits a round trip. With G gateways it costs 2G messages, and a busy flow as many every 1.5 s. Before, that was G every 11 s. A VM's flow costs 2, and cost none.
- While a gateway is dead or not whole, a new flow asks the whole pool. Beside a dead host that a monitor has taken out, it then waits 50 ms.
- A flow leaves a dead host's member up to 2 s after its last claim, even if the monitor is quicker.
- A flow no longer leaves a member that only one of the gateways cannot reach. Its datagrams through that gateway are dropped.
- No speed was measured.
