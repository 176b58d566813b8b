# Relays that stall

**The problem.** On about 95 virtual machines whose hypervisor took cores away for 0.1 to 3 s, one run of 4,000 hosts had 6,466 reconnections with no fault.
In another, one relay's machine was slow throughout: 3,322 hosts left as called, and 3,730 as going home. They went back to it every few seconds, and were called away again.
Each time, every edit waited 200 to 300 ms for that relay's hosts, and each move cost a TLS handshake to replace the stream that was left.

A relay that stalls can only be left sooner by leaving it more often. So the aim was to make a move cheap, and to stop going back.

## What was changed

| change | by itself |
|---|---|
| A stream that is left stands by again. | In a run on 90 machines, 1,478 moves needed 3 handshakes. At 1,000 changes a second, 8,508 needed 382. Before, each needed one. |
| A call comes after 60 ms of silence or 120 of lag, and not 120 or 240. The agent waits 10 ms for its own relay once another has answered, and not 60 in all. | In memory, a frozen relay is left within 120 ms. A stall of 60 ms moves nobody. |
| A called agent takes whichever stream first brings the revision that the call spoke of. | Only a unit test shows it. Before, the old stream could not win for 1.3 s. |
| An agent that is called from the same relay again stays away for one minute, then two, then four. | In memory, a relay that stalls every 3 s for three minutes costs each of its agents at most 5 moves. |
| A timer that is over 100 ms late lengthens the relay's time to speak by as much, up to 400 ms, once. | A machine of 12 hosts stood still for 0.5 to 3 s, again and again, and its packets came 0.2 s after it woke. Its agents changed streams 24 times, and 174 with 0.4.0. A relay likewise does not count the rounds in which it could not probe. |
| An agent that has just started waits for a relay that says it has a line of handshakes. | Only a unit test shows it. |
| A lost segment is sent again after 20 ms. | See below. |
| A bystander confirms with the first batch after 600 ms. | In memory, at most twice a second. Before, it confirmed every round, or every ninth edit. |

`benchmarks/stalled-relays/run` stops one of 4 relays every second or two, for 0.1 to 3 s, under 20 edits a second on 100 hosts. Each row is one run on four cores.

| | edits: p50, p99, slowest, ms | moves |
|---|---|---|
| any relay, 0.4.0 | 18; 221; 275 | 408 |
| any relay, now | 22; 141; 237 | 495 |
| always the same relay, 0.4.0 | 23; 212; 271 | 196 |
| always the same relay, now | 35; 207; **414** | 137 |

These are weak evidence: other work came to share those cores, and the machine's load rose from about 70 to 1,000 during these four runs. After their first two standby streams, the new agents dialled nothing.

Agents of 0.4.0 on new relays, and new agents on relays of 0.4.0, each passed one such run with 24 hosts and no violation.

**A delayed link is not measured.** One control machine's delay wandered between 10 and 300 ms each way. 0.4.0 had no violation in its one run. Both runs of the new build that ended had hundreds of late changes,
and a third timed out. The one whose log I kept was invalid: all bare round trips took 143 ms at the median, and changes were late before the delay began.
Calm runs of both builds did not even finish in those minutes. That points at the overloaded machine, but it needs repeating on a quiet one.

**There are still crowds.** The 1,478 moves above came from two relays, whose machines lost up to 0.7 and 2.2 of their 4 cores for a second. There are more moves than before for the same stalls,
since shorter ones count. When most relays stall now and then, those that relapse also lose their agents for minutes, and the others carry more.

## Lost segments

Those machines lost one packet in a thousand, so about four of 4,000 hosts lost the segment of *every* edit. On a quiet stream nothing follows that would show the loss, and Linux waits 200 ms.

- *Send again when no confirmation comes.* Hosts would have to confirm every edit, which adds half to the packets. TCP would also still deliver in order.
- *A tail loss probe.* With one segment in flight, Linux adds the same 200 ms for a delayed acknowledgement.
- *Lower the least timeout,* with `TCP_RTO_MIN_US`. Chosen. It is set at both ends, since it also bounds the delay of acknowledgements. It needs Linux 6.15; older kernels can set it on a route.

With 24 hosts that lost 2% of the segments from their relays, one run of each gave edits a p99 of 127 ms, against 223. The medians were 34 and 21, on a machine that was far over its capacity.
On many machines, with other changes too, the last host had an edit after 68 ms at the median, and 90% after 32. An earlier run on other machines had 405 and 67.

## Not built

- **Following two relays at once.** A delta from tombstones can be applied to any version between its two ends, so an agent could take the first of two. It would double every relay's sends, and its link is the limit already.
- **Commits from a peer, or from another member of the store.** Relays watch the leader, so one that lags is slow itself or has a slow link. Its hosts would still be behind that.
- **A relay that says that it has stalled lately,** so that nobody goes home to it. I wrote that first, and dropped it before it ran. It sees only stalls of its own thread, and the slow machine's trouble was mostly in its tunnel.
- **Fewer bytes.** Of the 103 kB of control traffic for each write, each host gets 26 bytes. Most of that is placement, which every host of a tenant is sent.
- **One read for each batch, and not two.** A short read shows that the socket is empty, but not that the stream has ended too. That would trade a microsecond for a missed death.

## What is left

A relay takes 8 ms for its 500 sends, one system call each. From 90% of the hosts to the last is still 60% of an edit's time.
A stall that ends just as a timer is due does not make that late, and so is not excused.
An agent whose own link is held up while its timers run on time cannot tell that from dead relays and filtered UDP, so it still races streams after 1.7 s.

## A first stall

Relays [learnt to call after 40 ms](quick-elections.md), unless the peer had lately been late. On 150 machines that lose cores, that gave 1,600 to 3,600 moves in a run with no fault: three to seven times all the agents of one relay.

**Until it ends, a stall is a freeze.** If a frozen relay may cost a change only 150 ms, each agent that needs the change must get it elsewhere by then, whether or not the relay wakes later.
So a design can only spare the stalls that are shorter than that, or the agents that need nothing, or make the detour cheaper than a move.

| option | why not |
|---|---|
| Another relay lends the missing changes, and the agent stays | It must learn what the agent holds, which is the hello that a move over a standby stream consists of. Only the way home would be saved, and that is spread over seconds. |
| Call only the agents that a missing change concerns | Ten edits a second concern most hosts, so a stall of 200 ms would still call most of them six times in ten. A host that waits for a port's place would need a second way to leave. |
| Give every silent peer all the time that a change can spare | In a lost zone the election comes first, and the two together would pass 300 ms. |
| **Give that time to a peer that falls silent alone** | Chosen. It gets 100 ms. Peers that fall silent together still get 40. |

In memory, a steady relay's first stall of 100 ms moves nobody, where one of 60 ms moved all its agents. A frozen one is left within 130 ms, where that took 70.
It has not been timed on real processes by itself, nor run on many machines. Stalls of over 110 ms still move a relay's agents, and by the argument above they must.
