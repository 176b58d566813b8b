# A rebooted gateway without a lease

A review from outside switched off two of three control machines, and rebooted one gateway. It served, on
[a lease](reboots.md#gateways-who-else-knows-what-i-confirmed) from the other. Then the other died, and the first
stopped too: 0 of 20 flows. Under a flood, lost lease replies made healthy gateways answer 503. And a gateway on a lease
never marked its log as current, so after the next reboot its disk counted for nothing. Three bugs came from one rule,
so the rule had to go.

## Why it was a lease

Gateway A confirms a release, and B lags. A reboots with an old disk, and is level with B, so B calls it current. B
catches up and confirms. The API still has A's confirmation from before the reboot, and gives the address away, while A
serves it to the former owner. The lease stopped A as soon as B moved on.

The fault is in the confirmations: each gateway had the release at some time, but they never all had it at once.

| option | verdict |
|---|---|
| A longer lease. | It must stay shorter than the hold-down, and an outage can be longer than that. |
| The API forgets a confirmation after a second. | It needs a bound on the delay from gateway to relay to API, and a paused relay has none. |
| A second round of confirmations, for a revision written after the first. | It costs a store write for each round. And if a gateway that was vouched for may vouch in turn, the same trick beats any fixed number of rounds. |
| The voucher confirms nothing more until the other has caught up. | It forgets that duty when it reboots itself, so it must assume the duty always. That is the next row. |
| **Gateways ask each other what is on disk, and report the least.** | Chosen. |

These were argued, not built. A gateway uses only reports that it asked for in the last 450 ms, and a rebooted agent has
no config for its first second. So there was a moment when all had the release and no gateway in service lacked it. From
then on, whoever vouches has it. This needs clocks that run at about the same rate, as the lease did. It costs up to 200 ms
more before a hold-down begins, and the same probes now serve for [health](gateway-health.md#a-gateway-that-hears-nobody).

I first meant to treat a gateway that was vouched for as confirmed. It is not: it may have held newer config before its
reboot, only none that let an address be reused. Its record of translations relies on the stronger fact, so there are two levels.

## The test that hung

`connections_go_on_when_every_gateway_reboots_without_the_store` hung in 17 of 40 runs, ten at a time on four cores, and
in 0 of 20 with twenty at a time, where everything was too slow for the race. An agent ended a round of probes at its
first choice's reply, and read the other relays' replies only in a next round, which a healthy agent never starts. Waiting
for every reply would have slowed each change of relay by 60 ms. The late replies are now read as they come: 0 of 40.

## A restore and then a reboot

A restore can give an address back to an earlier tenant. Gateways knew that only in memory, so after a reboot 20 of 20
replies reached the wrong tenant.

| option | verdict |
|---|---|
| `meshgate restore` compares the backup with the store that it replaces. | After a disaster there is no such store. |
| Every address rests after a restore. | The whole cloud is cut off for 20 minutes. |
| Gateways save the list of resting addresses. | One that was off during the restore, or has lost its disk, has an empty list and leaks. |
| **Gateways save who had each address, and carry only what that permits.** | Chosen. Losing the note costs time, and not a wrong answer. |

No new record has to be kept up to date for this. An address cannot leave a tenant until every gateway has the release
on disk, so the config log from before the restore is the evidence. Two things came with that.

- A log is merged before it is used after a boot, which erased the step from one epoch to the next. A gateway is now
  given the two sides in turn. Its disk may be old, so the others vouch for the earlier side by the usual rule.
- A gateway with a new disk, a year after a restore, could not tell that the hold-down was over. Relays now pass on the
  API servers' record of that.

The old rule had two more holes, found by reading. A gateway that lagged while another tenant had the address saw no
change of tenant. And a floating IP that was restored without a port, and attached later, was never checked.

The price: when all gateways lose their disks during a restore, or a lone gateway is off during one, the outside is
cut off for a hold-down.

## Results

Six scenarios in `tests/promises/scenarios/gateways.py`, with Linux guests, at a load average of about 55 on 32 cores.

| scenario | at `2f11008` | now |
|---|---|---|
| `gateway_outlives_voucher` | 40 of 40 flows dead | passes |
| `gateway_with_empty_disk_outlives_voucher` | 40 of 40 dead, and both gateways stay out | passes |
| `restore_then_gateways_reboot` | the other tenant's replies are delivered | passes |
| `gateway_loses_underlay` | half of the flows dead | passes |
| `gateways_lose_default_route` | both gateways answer 503 | passes |
| `voucher_is_behind` | the address is reused, which the lease made safe | it is not reused until that gateway has caught up |

## What stays open

If most gateways' disks are rolled back at once and no relay has newer config, they cannot be told from current ones.
A gateway that lacks the last change stays out of service while no relay can give it that change. Its voucher could
instead say which changes were ever on every disk, but that matters only while the voucher itself is serving.
