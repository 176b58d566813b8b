# One limit for many hosts

**The problem.** A cloud sells a router's bandwidth to the outside. With OVN one gateway chassis carries all of it, and a meter there is enough. Here any host sends by any
gateway, and the border router picks any gateway for the way in, so no machine sees the sum. The aim was TCP within 5% of the limit from 10 Mbit/s to 5 Gbit/s.

Only the last row was built. The others were ruled out by reasoning.

| option | verdict |
|---|---|
| Divide the limit by the number of hosts, or of gateways. | One busy VM would get a small part of what was sold. |
| Send a limited router's packets through one gateway. | Most inbound packets would take a detour, and gateways would need failover for it and queues that [delay](qos.md). |
| Have the hosts tell each other what they use. | Messages grow with the square of the hosts, and no host knows which others are busy. |
| Have one gateway hand out shares. | Hosts would have to agree on which gateway is alive. |
| **Hosts report to every gateway, and take the least share that any answers.** | Chosen. A dead gateway's answer ages out. A restarted one knows too few hosts, so its answer is too large and is ignored. |

A report gives use as *time at the whole limit*. So a gateway needs no policy, and one number covers bits and packets. A host reports only after 5 ms of such time,
which bounds the reports for one limit at about 200 a second, and needs no timer.

## Paying back

Shares lag by one report. Hosts that pause and start together would each begin with the whole limit, again and again. So a gateway adds up the reports, and lowers all shares while the sum is
ahead of the clock.

The first version forgave 0.2 s of excess. I had expected that to cover a start, but the hosts' full queues are a part of the excess, and repaying it cost TCP for seconds.
`benchmarks/one-host/limits.py`, three VMs on two hosts, one run each, as TCP's share of the limit out and in. Headers take 3.8%.

| forgiven | seconds | 10 Mbit/s | 100 Mbit/s |
|---|---|---|---|
| 0.2 s | 5 | 94.2%, 94.1% | 95.1%, 95.3% |
| 0.5 s | 10 | 98.1%, 96.4% | 96.4%, 96.3% |

## What went wrong

The rule passed its tests in memory, and with real agents each host still had the whole limit. A host takes only listed kinds of state message under a gateway's key, and dropped the answers as
`forged`. The test with real guests found that, because it floods from three hosts.
