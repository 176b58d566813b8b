# One frame was `wrongly_allowed` in a run on 87 machines

**The cause is not proven.** No fault was found in the product, and one was found in the benchmark that gives this very verdict.

## What was seen

`corvale` with seed 904 at the full load reported one frame: a request from VM 6455 to port 1129 of VM 9895, sent at 20.2 s and received at 22.0 s. The run's logs were not kept.

## What the plan shows

The plan and the layout follow from the seed, so they can be made again.

- The rule for port 1129 was deleted at 15.000 s, and **added again at 22.034 s.** So the frame was dated less than 85 ms before the call that allowed it again.
- Neither VM ever moved. The receiver's host was on machine 76, whose link was up to 15 s behind and which lost 30% of its cores' time. The sender's was on a sound machine.

## The product

The receiver may well have lacked the deletion. The sender had it, and then marks each packet with an objection, which a stale receiver holds and drops. A hole there would need
something to mark the sender's flow as checked. `no_order_of_late_packets_gets_a_call_past_a_deleted_rule_at_a_stale_host` looks for one: the link holds each datagram for any time, both guests send
any segment at any point, and other rules come and go. It found none in 20,000 seeds, and CI plays 400. With the sender's guard taken out, seed 7 fails.

A wrong guess: its first version failed for 17 seeds of 400, all UDP. In each the server had spoken first, so the client's datagram was a lawful answer.

## The benchmark

The generator read the clock, and then a batch of up to 128 frames, and gave all of them that time. A thread that lost its core in between dated the rest too early.
A frame that arrived just after the rule's return, when it was allowed, was then convicted. That would explain why the one frame lies so close to that return, which a fault in the product would do about once in 50.
Each frame is now dated as it is read. That can only make a measured time longer.

The machines' clocks are a second way to the same verdict. Their error was 10 to 18 ms in three later runs, which is more than a quick write needs.

**Not reproduced.** Four runs of 20 hosts, half of them behind a link of 200 to 500 ms, had a sleep of 600 ms planted between the old clock reading and its batch. None convicted a frame.
Only the first batch after a sleep gets the wrong time, and few frames are in flight when a rule returns.

## Another way to this verdict, which is the product's

`benchmarks/full-link --hidden` lets the links' queues grow to 13 s and more under 0.4.0, and hosts then apply changes that late. Four of five such runs had one or two frames `wrongly_allowed`.
In the one that was read, a probe for a new VM reached the deleted VM that had had its address, in the same tenant. It took 0.4 ms, so both hosts were probably on one machine, and both lacked the deletion.
That is [the known issue of two stale hosts](../../../docs/known-issues.md#two-hosts-without-relays). It does not fit the frame above, whose sender was on a sound machine, unless that host was stale for a reason of its own.
