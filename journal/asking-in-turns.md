# A host's ports take turns to ask the gateways

**The problem.** The [first run of `region`](runs/0.5.0/region-1.md) that finished, on 110 machines at 08efa5e7, failed before its first change. Half of all connections needed a second try from the first second to the last.
Hosts sent 244 million messages in 75 s, which is 279 for each connection. Bare packets took up to 30 s to reach a gateway's machine, and the gateways dropped 56 million packets whose sessions they could not prove in time.

By reading, those were questions about earlier lives. A VM that boots on a host which lacks its last life's table [asks every gateway](../docs/internals/nat-state.md) for that life's public ports. Each port repeated that by itself, after 20 ms and at last once a second.
400,000 VMs and 16 gateways make 6.4 million questions, and six repeats of each in the first 1.3 s. Once the answers are late, the repeats keep them so, for 193 s.

The benchmark had never met this, because its hosts used to see each port being bound, and so knew that it had no past. They now start after the objects are loaded. **A power cut starts a real fleet in the same way.**

| option | verdict |
|---|---|
| Start the benchmark's hosts first again | It hides what a power cut does. |
| One question for all of a host's ports | It would send a thirtieth of the packets. But a message has one tenant's key, a gateway of 0.4.0 would still need the old form, and repeats would still have no brake. Not built. |
| A budget of questions a second for each host | The right figure depends on the fleet's size and the gateways' speed. |
| **One question under way from a host to each gateway** | Chosen. The next leaves when that is answered, so the gateways set the pace. A turn without an answer lasts twice as long as the last, up to 1 s. |

A table that has lost state sends its first question about unfinished handshakes at once, since that answer must come before its term. All its other questions take turns.

An answer to an earlier turn starts no new one. Otherwise each timeout would leave one more question under way for good. Turns go round the ports in order, so one that is never answered costs the others one turn.

**What it gains by itself.** In the test with 30 boots on one host, two silent gateways get 20 questions in 10 s, where each port used to send that many.
In [the next run of `region`](where-the-time-goes.md#region), hosts sent 7.3 million messages, and the first try rose from 55% to 99%. That run had a quarter more machines for its hosts, the switch, and other changes too.

**What is left.** A VM that has been bound away from a silent host tells every gateway so once a second, for as long as that host stays silent. That is 600 messages in the same test. It does not grow when a gateway is slow.

## Lost tables

At first a lost table's question about its flows took no turn either. When a zone came back with empty disks, gateways dropped 840,000 packets as overdue, which is about the number of those questions, so they were blamed.
They now take turns, and a gateway has at most one from each host waiting. In the test with 30 lost tables on one host, two silent gateways get 14 at most in 2 s.

**The equal numbers were chance,** since no message is ever dropped as overdue. In a profile, a gateway spent 0.4 s of CPU on 20 s in which thousands of terms were granted and asked about, and no function of ours took 2% of that.
So whether those questions broke that run's four connections is not known.

Release 0.6.0 built the message about many ports after all, and has the question about handshakes take turns too: see [ZN2](bugs/0.5.0/ZN2-first-questions-break-others.md).
