# Three checks that were wrong

| check | found by | what was wrong | now |
|---|---|---|---|
| `vm_on_the_public_network` | an outside run of all episodes, seed 7311 | It wanted an address to change projects while its last host was cut off, which is now refused. | It demands the refusal, and the change once that host is back. |
| `heals` | the same | `status` now names a port whose UDP waits, which row 78 allows for 193 s. | That line has 193 s in the storm in which gateways reboot. All else still has 30. |
| the simulator's `corrupt` | seeds 7000013000337 and 7000009501581 | A late answer to a health check has the wrong MAC, so the host corrects the guest's cache by ARP. | ARP from the port's own network may arrive in a balancer's run. The doors still check what it claims. |

The simulator's check of verdicts has been tried on two planted bugs. Of 300 seeds, 1 failed when receivers ignored objections, and 14 when they did not check a stale sender.

With the longer wait, `migration_storm_with_gateways` now lasts until a flow that nobody has any more [gets a new port](../../../docs/known-issues.md#a-new-public-port-after-3-minutes-of-drops). The check says so, and was not loosened.
