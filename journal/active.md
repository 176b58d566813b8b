# Whom a booting port waits for

[A later design](active-for-each-port.md) has replaced this one.

Once the benchmark counted a boot only when its port read `ACTIVE`, boots set the p99 of the whole run.
The VM's packets worked after about 17 ms, and its status followed 200 ms later, on any size of fleet.
`ACTIVE` meant that every connected host had applied the binding, and a large tenant's hosts hear of a
boot only at their next turn ([distribution](distribution.md)). Nova's `network-vif-plugged` waited with it.

## What has to be true

A guest that is told that it may start must reach its peers and the outside, and be reached, on the first try.
So I went through what a host does if it lacks the new port.

| that host | does | must it be waited for? |
|---|---|---|
| is the VM's own, or the one prepared for its move | cannot serve it | yes |
| is a gateway, and the port has a public address or range | cannot place the address | yes |
| sends to the new address, or is asked for it by ARP | holds the packet, and asks its relay | no |
| gets a packet from the VM, and has a rule that names the VM's group | sees a newer version in the header, holds the packet, and asks | no |
| still has a deleted VM at that address | sends to that VM's host, which drops the packet | **yes** |
| has the port on its old host, and the move was not prepared | sends there, and that host may be dead | **yes** |
| lacks an earlier rule, route or subnet of the tenant | may refuse the packet, and does not ask | **yes** |
| has the port on its old host after a prepared move | sends there, and that host passes the packet on | no |

The three in bold are one rule: a host that *lacks* something finds out from its traffic, and a host that holds something
*misleading* does not. The first of them is common, because the lowest free address is given out first, and the
benchmark's churn takes an address that was freed 100 ms before. A port with allowed address pairs counts as misleading too.

One case is left: a new VM whose address lies within another port's allowed address pair. A host that is behind
goes on sending to that other port until its turn. That was [mended later](bugs/register-3-address-in-a-pair.md).

## Options

| | |
|---|---|
| Send every boot to every host at once. | Measured earlier, and it [lost](distribution.md#placement-push-to-all-or-a-fast-lane): a boot storm broke the 3 s. |
| A shorter turn. | At 20 ms, hosts would get up to ten times the batches. Not built. |
| Wait for the own host alone. | Wrong in the rows in bold. Not built. |
| Wait for the agents in the table. | Chosen (b36ab1a). |

A relay remembers the last second's misleading changes. When a port is placed, it notes which of its agents must confirm, serves them at
once, and reports for each tenant up to where nothing is awaited. By tenant and not by port, because that is one number;
the price is that a slow host delays later boots of the same tenant, for the second until it counts as silent.

A full report looks at every agent, so it still goes out on its timer. In between, a relay sends the last report again with only the news
added, at once, and at most 500 times a second. A fleet in which no port is placed has no news.

## Results

`corvale.toml` at 80 hosts, 300 connections and 5 boots a second for 22 s, and a storm of 50; four cores of a busy, shared
machine; one run each. Times are in ms.

| | boot p50 | boot p99 | all changes, p99 | first try once `ACTIVE` | relays, cores |
|---|---|---|---|---|---|
| before (29cba79) | 214 | 263 | 254 | 100% | 0.14 |
| after | 17.5 | 63.7 | 51.9 | 100% | 0.11 |

Three runs of the new code at 200 hosts, with more changes, overloaded those cores. Their boots had a p99 of
383, 999 and 8,595 ms, with rules as slow, and first try once `ACTIVE` was 98, 89 and 61%. I have no run of the old code under that load.
But the design does have this cost: a held packet now depends on its host's request being answered within 200 ms.

## What I got wrong

My first version left a silent or departed host out of the news at once, while the API servers learnt of its absence only from the next full report.
For those 20 ms its ports could count as ready. I found that by reading. The simulator had checked only that an `ACTIVE` port has a device, and
now also checks that its host was sent the binding. That check failed at once, in seed 119: my fix had covered a host that leaves after the
placement, and not one that has left just before. Now any departure turns the next news into a full report.

Seed 125 then found a hole that is older than this change. A relay that has been cut off from the store for 3 s is no longer
waited for, but its hosts still counted as present. A port that came back to one of them read `ACTIVE` on the device of its earlier stay. Such
hosts then kept what was ready until then, and took nothing newer before their relay had caught up.

That was the second patch on one rule, and about 115 seeds in 100,000 still found a port `ACTIVE` before its host had the binding. All three faults
came from *inferring* what a host holds from what its relay does not wait for. Now the host says it: a port's own hosts are sent the version
that last placed it, and repeat that with its device. The API server's list of hosts that were left behind is gone, and so is the copy of the
watermark that it kept for each reconnecting host. All 114 failing seeds of that sweep pass, and 12,000 others found no new one.

My first thought was to repeat the binding's generation. That fails twice: activating a prepared move keeps the generation, and a
rollback changes it on a host whose VM never stopped. The price of the version is one more list of devices from the new host of a move.

The task that tells Nova slept for 10 ms after each round, and then waited for a *further* view. A plug that came during the sleep
waited for the next tick, up to 50 ms. It now takes any view that it has not seen. I have not timed the event with real Nova since.
