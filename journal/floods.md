# A flood at one address

**The problem.** A review flooded one tenant with Linux guests on two hosts and a gateway, each agent on a core of its own.

- 100,000 stray ACKs a second at a load balancer stopped nearly all new connections of another tenant. Each began a search, and the answers filled the gateway's control socket.
  The gateway took their wait for starvation, and had every host shed for all tenants.
- As many SYNs at a floating IP silenced the VM. Its open connections waited behind the flood, and its device was not read while anything of its port was queued.
- 262,144 answered datagrams filled its quota for three minutes, in both directions.

`benchmarks/floods/run.py` plays these. All figures are single runs of plain release builds, on a machine with 32 cores and a load average of 60 to 150. They show which design works, and not how fast it is.

## The queue

The fair queue had two levels, tenant and port. It now has four: a port has three ways, and a way has lanes. Messages between agents are one of the ways.

| step | stray ACKs at the balancer | SYNs at the floating IP |
|---|---|---|
| before | the other tenant lost 97 to 100% of three kinds of new call; open TCP to the balancer was silent for 7.9 s | the VM was silent throughout |
| ways, lanes, and messages in the queue | the other tenant lost nothing; all open UDP to the balancer was lost | **still silent** |
| the device is read until 32 KiB of its own are queued; a lane for each service; stray segments get the least room among the packets that await a search | a third of new UDP to the balancer failed | one datagram of 49 was lost, and no new call |
| **unknown packets count eightfold in their whole tenant, and not only in their port** | one call in 50 or 60 of three kinds failed | with two workers and 62,000 a second, no call failed |

**Wrong guess:** that turns for each direction would be enough. The device was still left after its first batch, so a turn read 16 answers and took on 40 SYNs, and the guest's own queue overflowed.
The last row has the same cause. The answers to a search cost more than the ACK that began it, so with equal turns they piled up, and the claims of honest flows waited behind them.

| option | |
|---|---|
| open flows strictly before new ones | Not built. One bulk flow would then stop all new connections of its VM. |
| a lane for each flow, without a limit | Not built. A flood over 10,000 open flows would make one round longer than a packet may wait. There are 1,024. |
| a flow table at gateways | Not built. A 16-bit fingerprint of each tuple that has queued is enough to tell a second packet from a first. |
| refusing a packet before it is decrypted, as before | Dropped. Its lane is not known until then. So a flood now costs its reader a decryption and a look-up for each packet that is refused. |

**A flood over 1,000 open flows still hurts its own VM.** At 100,000 pings a second its open TCP went on, but 4 of 17 datagrams of an open flow were lost, and nearly all new calls to it failed.
A round of 1,000 busy lanes probably takes longer than the 40 ms that a new connection may wait. The other tenant lost nothing. A flood of one flow cost one call in 47 to 59, of three kinds.

**The kernel's filter drops open connections' packets too.** It used to begin when a port's queue was full, which the shorter lanes would have made common. It now also needs eight turns in a row that each read 512 packets.

## Who is shed

A starved agent names the tenants that have most of its late packets. The first rule named up to eight with two thirds, however few the packets were.
In [the surge](#a-surge-on-a-shared-core) that spared too many: a host has few tenants, and their counts include six tries of each shed connection.
With four tenants and four fifths, 2,565 open connections broke, against 1,547 with nobody named. So a name now also needs about 4,000 late packets a second.

## The flow table

| option for a flow with one exchange | |
|---|---|
| it lives 30 s, as in Linux | Not built. 180 s are promised, and the gateways' record relies on that time. 9,000 datagrams a second would still fill the quota. |
| **it keeps its time, but a new flow may replace it** | Chosen. It is the rule that TCP had, for every protocol. |

A VM may also open 32,768 flows beyond its quota, since a flood of real connections cannot be replaced.

**A load balancer's port is not replaced at once.** A late datagram from the member would reach the port's next client, and a wrong answer is worse than a refusal. So the port rests for 30 s, or for 2 s after a DNS or NTP query.
That allows about 1,300 single exchanges a second from one client to one member, where it was 305. To keep a flood from taking all ports, client addresses get equal shares once half are taken.
At 100,000 datagrams a second from 254 addresses, 6 of 59 honest new flows failed. **A flood from forged addresses still takes them all,** until half a minute after its end.

An established TCP connection now lives for five days, as in Linux. After the former 2 h 4 min it is removed as soon as room is short. The time for which lost or frozen tables count has not changed.
A member's connection keeps the shorter time, because it would otherwise hold a place under its listener's limit for days.

## A surge on a shared core

**This target is missed.** [A later trace](surge.md) found why. 202 agents share one core equally, and get ten times their 2,000 connections a second for 12 s.

| | open connections broke |
|---|---|
| before | 1,333; 1,389; 1,517; and 1,043 and 1,313 in invalid runs |
| lanes, with nobody named | 1,547 |
| and open flows' waits in the queue count as starvation, shedding begins at its strongest, and open flows' packets may wait for 1 s (9edbbaf6) | 1,363 |
| **as it is,** in two invalid runs beside a compiler | 2,006; 2,094 |

Four further runs of the new builds broke 2,033 to 3,452, probably while other work took part of that core. **So it may be worse than it was.**
The new builds also have other changes, and no pair of runs had a quiet machine. Making the queue allocate less, in the last run, showed no gain.

Two things stand in the way. Shedding begins only after four late intervals, [so that a stall sheds nothing](stalls.md), and by then the first second has let in 8,000 connections, four times the usual number.
And a gateway gets 2.9% of the core, however much it needs. In the last design each gateway still had to refuse 4,500 SYNs a second in that time, and some open flows' packets waited for over 1 s. No order of its queue helps with that.

An agent with a core of its own does refuse new connections and keep its open ones, as the SYN floods above show.
Not built: a limit on new connections at twice their recent rate, by their time of arrival, which a stall does not change. It could act within 100 ms, but might cost a quiet host's bursts their first try.
Notices of starvation from hosts to their senders were not built either.
