# A reset for a lost connection

**The problem.** A TCP segment without a flow was dropped in silence. After an evacuation or a failover, a client got neither an answer nor a reset
in the 20 s that we waited, and Linux goes on trying for about 15 minutes. So a pool of database connections stalled after each failover.

## The options

| option | against |
|---|---|
| Take the connection up again if the rules admit it, as Linux does | A segment could reach a VM that never had its connection, and NAT or a balancer would choose a second time. |
| Reset every segment that has no flow | A flow may only be late: on its way from the guest's last host, or on another host than a stale gateway thinks. |
| Hold the segment until the store has confirmed the config, and then reset | Anybody on the outside could fill the queue of held packets. |
| **Reset a repeated segment, once nothing can be late** | It costs the sender one retransmission, and a host a small table. |

We built only the last. The pipeline changes nothing, so it can be asked what a SYN would do in the segment's place. That one question covers the firewall,
NAT, balancers, middleboxes and physical networks. The executor asks it at the one place where packets are dropped.

## What we got wrong at first

- **A whole table is not enough.** A floating IP moves, and one gateway and the old VM's host both miss that. The old host has every flow, its rules admit the segment, and it would end the
  new VM's connection. So the store must have confirmed the config after the segment first came. While the store is down, only a guest that has booted on its host is reset, and only for its own segments.
- **"The segment now goes to another port" is not enough.** A tool that replaces a route deletes it first, and such connections survived that. So the address itself must have a new holder.
- **A table need not have every flow, only await none.** A host that has lost its table will never be whole, and its guests are those that most need a reset.

## How it is checked

The simulator's guests ignore these resets and go on sending, so no workload changed. If a later segment of that end gets through, the reset was early, and that is a wrong answer.
1,400 seeds of all kinds, from 9,300,000, delivered 138 resets. None was early.

## What is left

A client on the outside gets no reset for a load balancer's connection. A gateway only guesses the member, so one member's "no" proves nothing. It would need a sure "no" from
every member, and today's answer does not say whether its host may still get the flow.
