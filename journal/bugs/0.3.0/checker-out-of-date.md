# Three checks that were wrong

| check | found by | what was wrong | now |
|---|---|---|---|
| `vm_on_the_public_network` | an outside run of all episodes, seed 7311 | It wanted an address to change projects while its last host was cut off, which is now refused. | It demands the refusal, and the change once that host is back. |
| `heals` | the same | `status` now names a port whose UDP waits, which row 78 allows for 193 s. | That line has 193 s in the storm in which gateways reboot. All else still has 30. |
| the simulator's `corrupt` | seeds 7000013000337 and 7000009501581 | A late answer to a health check has the wrong MAC, so the host corrects the guest's cache by ARP. | ARP from the port's own network may arrive in a balancer's run. The doors still check what it claims. |

The simulator's check of verdicts has been tried on two planted bugs. Of 300 seeds, 1 failed when receivers ignored objections, and 14 when they did not check a stale sender.

With the longer wait, `migration_storm_with_gateways` now lasts until a flow that nobody has any more [gets a new port](../../../docs/known-issues.md#a-new-public-port-after-3-minutes-of-drops). The check says so, and was not loosened.

Two tests on real kernels followed the fixes.

- `a_port_reaches_only_promiscuous_ports_and_its_own_community` waited for the receiver's host to count a drop. The sender's host now leaves that receiver out, so the test waits for the datagram itself.
- `a_running_guest_keeps_its_translations_and_opens_new_ones_after_each_loss_of_state` demanded that no SYN leaves after a restore has erased a move. The erased host now hands its whole table back, and TCP rightly works. The test kills that host first, and demands the same as before.

## Seed 723661

Somebody who wrote none of the code found two more faults of the checks, and mended them.

- `zones` took a host's echoes of the gateways' full-size probes for guests' traffic. It now leaves out frames of that size, and passed with two seeds.
- The check of row 307 assumed which gateway a host picks. A zone now decides that.

`wrong_backup_first` and `life_then_wiped_store` still fail, and are unchanged. They make a port beside absent hosts after a lost store, which now gets 409.
