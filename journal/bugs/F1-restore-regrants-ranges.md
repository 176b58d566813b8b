# F1 (N3): a restore cut a VM's connections, and gave its replies to another VM

**How it showed.** A VM got more NAT ranges after the backup. After the restore about 365 of 900 replies reached it, and 110
reached a VM that had just booted.

**Cause.** The restored store takes those ranges for free, and first fit grants exactly them, a second later. It also gives
back ranges and floating IPs that another VM has had since the backup.

**Fix.** Three parts.

- Gateways remember which VM had which ports just before the restore, as they do for tenants and addresses. For 4 minutes
  they carry no range or floating IP that another VM had (`gateway/port_rest.rs`). This is what makes it safe.
- A host asks for the ports that its flow table shows in use and the config lacks (`ports/erased_ranges.rs`). The store gives
  back what is free, or was resting at the backup, as a resting range. A host that was cut off can be wrong about that,
  and the gateways then rest those ports too.
- For those 4 minutes an API server grants no port that it knew as taken just before the restore. It also grants from the top of
  an address, so that one which has just started seldom picks ports that must rest.

At first it only granted from the top, and a gateway that had lately fallen behind rested every range that was new to it.
`storm_of_restores` failed: each restore gave out the ports that the last had, and 13 of 140 new connections never opened.
Such a gateway now doubts only the backup's ranges. It can then miss a VM that came and went unseen, if the API servers have
restarted too and that VM's ports were the highest free ones.

A second look found four gaps: [N20](N20-rest-ends-early.md), [N21](N21-forwards-do-not-rest.md),
[N27](N27-behind-until-the-restore.md), and ports on a router behind static
routes, which were not given back (`after_a_restore_a_vm_gets_back_its_ports_on_a_router_behind_static_routes`).
[N24](N24-unseen-vm.md) and [N26](N26-backup-has-the-ports.md) were mended later, and change some of what is said here.

Granting nothing for 4 minutes would be simpler. But no VM that boots would have NAT, and it does nothing for a range that the
backup itself gives to the wrong VM.

**Test.** `ports_that_another_vm_had_just_before_a_restore_rest_also_over_a_reboot`,
`a_server_that_lives_through_restores_grants_no_port_that_they_erased`,
`connections_on_a_range_that_a_restore_erased_go_on`, `after_a_restore_a_vm_gets_back_the_ports_that_it_uses_and_no_other_vms`,
and with Linux guests `late_replies_to_a_range_that_a_restore_erased_do_not_reach_another_vm`.

**Cost.** A range or floating IP that changed VMs since the backup is dead for 4 minutes. So is one of the backup that is new to a gateway
which restarted or fell behind in the 4 minutes before. Connections still end if the backup gives their ports to another VM,
or lacks their address. `restore.note` holds every range for those minutes, about 35 bytes each, in a field that 0.1.0 refuses.
Requests for ranges have a new optional field. Each new NAT flow updates one more small map.
