# Release 0.2.0, bug by bug

What the README and the changelog said at 70bddfae. The entries here use these code names. Many of the mechanisms have since been
deleted; [the known issues](../../docs/known-issues.md) are those that are open.

## Known issues

Worst first. Each has a test that is expected to fail, and an entry in [the journal](README.md).

**Lost data**

- **S5.** Saved writes can be lost if a store member's virtual machine is rolled back together with its memory, while the other member that has them is down.
  Clocks, generation ids and outside witnesses were weighed, but no member can tell that from a pause. Roll back only disks, and only of a member that is stopped.
  Test: `a_machine_that_is_rolled_back_with_its_memory_loses_nothing`.
- **S21.** Damage in a key that 0.1.0 wrote wins if it is copied to most members before the upgraded supervisors have given that key a checksum, which takes seconds unless the store is 40% full.
  A log that has every entry since the store began decides about a value. Without one, nothing tells this from damage on that member.
  Such a log misleads if the write was damaged in memory before it was logged, no other log is whole, and only one sound member answers (B80).
  While the sound member is down, the damage is given a checksum if no other member that answers has a whole log and this release (B192, B371).
  Copied damage that takes away a whole put, of any release, wins too, unless such a log on a damaged member shows that a record is missing, was never deleted, and had no rival write (B194, B260, B262, B370). The database that gives way is kept as `db.replaced`, if there is room.
  Tests: `copied_damage_does_not_win_although_the_log_has_lost_that_key`, `one_members_log_does_not_overrule_another_while_the_third_is_silent`, `a_lost_deletion_does_not_win_if_no_log_is_whole`, `the_sound_members_log_is_enough_against_the_copied_loss_of_a_record`, `copied_damage_gets_no_checksum_from_a_leader_whose_log_is_old`.
- **S16.** The API answers from an older store if every store disk is rolled back, every API server restarts without a newer [note](../../docs/operating/store.md), and no relay or agent is heard for 4 s.
  A power cut looks the same. They close the store when they come, unless new writes have hidden the loss. Run `meshgate new-epoch` after any rollback.
  Test: `a_store_that_went_back_stays_shut_although_no_relay_or_agent_can_be_heard`.
- **O2.** If the store is wiped, every API server has lost its note or keeps none, and an operator then enrols or creates something, the API says that there are no ports until the earlier agents call.
  Nothing then tells it from a new cloud, and demanding `new-epoch` of those would break every way to install one. Restore first.
  Test: `a_wiped_store_stays_shut_after_an_enrolment_although_no_earlier_agent_can_be_heard`.

**Across tenants, and ways in**

- **R2.** A gateway on an old disk delivers an address to its former tenant, and a host on one applies a deleted rule, while no relay, gateway or host that knows better can be reached.
  Any that knows what their disks have had has a veto. Without one this looks like a power cut, after which promise 5 demands the same packets. Delete `config.log` from a restored disk.
  Test: `old_disks_that_nobody_contradicts_look_the_same_as_a_power_cut`.
- **K10.** A power cut of the site brings back a rule or floating IP that was deleted just before, until a relay is back, if no disk had kept up: it had failed, took over 125 ms, or was outrun by changes.
  A longer wait would break the 3 s. Emulated agents never wait. Tests: `revocations_that_outrun_the_disk_are_synced_before_they_are_used`, `a_churn_leaves_the_wait_of_a_tenant_that_revokes_many_things`.
- **B2.** A stolen gateway can talk one on an old disk of 0.1.0 into serving a released address, while no relay and no gateway that is ahead answers.
  An honest one says the same to an intact disk (W10). Upgrade while a relay answers. Test: `nor_out_of_a_release_if_no_gateway_that_is_ahead_answers`.
- **R1.** A gateway that reaches no relay, gateway or host that knows of a restore leads an address to the tenant that had it just before. It goes on if it reaches a relay, all other gateways, most hosts
  or half of all agents, since promise 5 demands those packets if there was no restore. Any other stops after a hold-down. Until it is accounted for, the other gateways keep that address
  from its next tenant, and `status` fails. Only one that has lost its config together with the store, and reaches none that has kept it, cannot know of it. Stop a cut-off gateway before a restore.
  Test: `a_gateway_that_is_cut_off_with_most_hosts_cannot_know_of_a_restore`.
- **B100.** Gateways that have missed a whole epoch lead an address to its old tenant if the store is wiped again after it, until a relay, API server or agent that remembers the epoch is heard.
  They must have been cut off with a relay or host, or all switched off. A long outage of the store, or a power cut, looks the same. The fixes have a price: after either and a restore,
  the survivors can serve nothing until a dead gateway is retired, and an only one for a hold-down more. A host forgets the epoch with its disk, or beside a note from another store, and a gateway asks ten hosts a second and serves meanwhile.
  Tests: `an_epoch_that_nobody_names_is_noticed`, `hosts_that_have_all_lost_their_disks_still_name_the_epoch`, `a_note_from_another_store_hides_no_epoch` and `a_gateway_serves_nothing_before_it_has_asked_the_host_that_knows`.
- **T4.** A restore into a wiped store lets a host back in that was retired since the backup, until an API server, a relay or an agent hands the retirement back. A relay that has not restarted never lets it in.
  An API server does so within seconds, unless it has restarted without its note. Then nothing that can be reached may know of it. Retire it again.
  Test: `a_wiped_store_knows_of_a_retirement_before_any_agent_has_called`.

**Wrong answers**

- **C9.** A resumed guest's UDP gets a second translation if all of QEMU's RARPs are lost, it sends no segment of an open TCP connection in its first second and before any SYN, its host has lost its state, the gateways have rebooted and the store is down.
  That looks like a boot after a power cut, after which promise 5 demands a translation.
  Test: `a_resumed_guest_that_nobody_announces_or_remembers_keeps_its_translation`.
- **C6.** An emulated VM that neither numbers its runs nor sends a RARP can get a second translation when it returns to a cut-off host. Nothing shows that it
  was away, and taking every silence for an absence would stop NAT in an outage.
  Test: `an_emulated_vm_that_neither_numbers_its_runs_nor_is_announced_keeps_its_translation`.
- **register-2.** A guest that runs on after its port was bound elsewhere, without a prepared move, can get a second translation when it does move. Its old host and a gateway must hear no relay, and two more faults must meet.
  The new host asks the old one again when the guest comes. That leaves TCP whose socket was connected anew with the same numbers, if the old host is silent too. A paused guest whose old host has died looks the same.
  The proof by numbers has a price: if the old host dies before a late guest comes, TCP through NAT ends if it has to repeat over 16 MiB, or two segments each way.
  And its UDP through NAT stops for 191 s if the old host has lost its state and a gateway has just rebooted.
  Tests: `a_lingering_guest_keeps_its_translation_although_its_old_host_is_silent`, `a_bulk_transfer_that_has_lost_over_16_mib_outlasts_its_old_host`, `a_transfer_that_has_lost_two_segments_each_way_outlasts_its_old_host`.
- **C42.** A guest can get a second translation if it migrates to a former host that, like all gateways, has missed its last binding and the move, and then falls back to a host that has not heard of the move either, or has heard no relay since the guest started there.
  That host sees an idle guest in an outage, which promise 5 protects. It takes UDP begun after three minutes, or a TCP socket that is connected anew, for which one such gateway is enough. Nova waits until the new host has the move.
  Tests: `a_move_that_neither_host_hears_of_gives_no_second_translation`, `a_fall_back_to_a_host_that_hears_no_relay_gives_no_second_translation`, `a_guest_whose_move_nobody_hears_of_keeps_its_translation`.
- **C60.** If the host that it falls back to has heard of the move, such a TCP connection still takes its socket's last translation when both its numbers are near the last one's: once in 130,000 times if they are random.
  If the server's FIN has overtaken data it is up to once in 8,000 (B176). Test: `a_connection_whose_numbers_repeat_takes_no_earlier_translation`.
- **B90.** That check ends a download through NAT whose acknowledgement leaps by over 16 MiB while a move to a former host is pending. It is made only if a gateway has been silent or has had a gap.
  A loss of over 1 MiB each way does the same, and a reset without ACK can be dropped. Letting them pass mistranslated other connections (B210).
  Tests: `a_download_whose_acknowledgement_leaps_outlasts_a_move_back`, `a_connection_with_a_loss_each_way_outlasts_a_move_back`, `a_reset_without_acknowledgement_reaches_the_server`.
- **B185.** A guest can get a second translation if both hosts of a prepared move and a gateway miss that it has run on a third host, which reaches neither the first nor that gateway, and it is then moved, running, to the second.
  They see the prepared move itself, in an outage, which promise 5 protects. A gateway that has heard refuses it. Move VMs only to connected hosts. Test: `an_old_table_translates_nothing_if_a_gateway_is_as_stale_as_both_hosts`.
- **N25.** A delayed segment of a dead TCP connection reaches the NAT port's next VM, if that calls the same server and both numbers happen to fit: 1 in 7,000 at worst,
  or more for some minutes after its move or its agent's restart. A filter drops the rest, but one that fits cannot be told from a real one.
  Test: `a_late_segment_whose_numbers_fit_does_not_reach_the_ports_next_vm`.
- **N72.** After a restore undoes a floating IP's move, its replies can reach the tenant's earlier VM, by a gateway that missed the move and for 1 s hears none of this release that saw it. If it missed only the last 1.2 s, they can until it hears one, within 0.5 s, as can those to ports that it has seen free.
  A longer wait would let one dead gateway stop every floating IP. Test: `a_floating_ip_whose_move_a_gateway_has_missed_rests_although_no_other_answers`.
- **Rb.** On an old disk and without a relay, a host's version goes back over changes that took nothing away. It drops what those would allow, and does not follow a route that they add. If only gateways know better, it also hears a deleted port on a stale host, or its own if that has no NAT range.
  A host that merely missed them holds and hears the same, and must forward (promise 5). Gateways hold no other ports.
  Tests: `a_host_on_an_old_disk_uses_no_version_below_one_that_it_has_had`, `a_deleted_port_is_not_heard_although_only_gateways_have_newer_config`.
- **D8.** Behind source NAT, a VM's fragmented datagrams to one destination reuse an identification after as many as its largest range has ports: 512 or more. A gateway rests one whose datagram it has seen leave incomplete.
  After a loss beyond it, or heavy loss, only the receiver's checksum tells. Resting all would allow nine datagrams a second. A floating IP has all 65,536.
  Test: `no_identification_comes_again_while_a_receiver_may_hold_its_fragments`.

**Outages and delays**

- **O5.** Nova times out if a VM is started beside a leftover prepared binding just as every API server dies, and the host's agent loses both its runtime folder and its config disk, or has yet to hear of that binding.
  Nothing then shows which came first, and a guessed event could send a VM to a host that is not ready. Start the VM again.
  Test: `a_vm_beside_a_leftover_binding_gets_its_plug_although_its_agent_loses_its_note_too`.
- **D11.** Under `--taps=link`, an old guest's first UFO datagram since its agent started is lost if it waits behind more than 8 frames. Its later ones arrive.
  Looking at every frame first would mend that, at two system calls for each frame of every VM. Test: `an_old_guests_first_ufo_datagram_arrives_behind_a_backlog`.
- **W1.** If every relay, a gateway and most hosts are dead, the other gateways stop after one hold-down (promise 5). That is the price of R1's fix, and was narrowed to this case:
  they hear the same when they are cut off during a restore. Start a relay.
  Test: `the_last_gateway_goes_on_when_every_relay_and_most_hosts_are_dead`.
- **W3.** A host that reboots without a tenant's last losses carries nothing for that tenant until it reaches a relay (promise 5), even on an intact disk, if they are over 16, or a network's going down,
  or from before its peers' relay started. That is the price of R2's fix. Peers name any others, and it then does without those rules, ports and routes alone.
  Test: `a_host_that_missed_a_loss_that_nobody_can_name_carries_what_is_left_after_a_reboot`.
- **B152.** A rebooted gateway does without a tenant until it reaches a relay (promise 5), even on an intact disk, if it lacks a change that a host got only from a relay of 0.1.0 or one started since. That may have been a release.
  It also does if that tenant has the most in a full list of 4,096 losses. It stays out if thousands of tenants fill one, or a witness falls silent between two pages of its list. That is the price of B73's fix.
  Tests: `nor_from_an_intact_disk_that_lacks_only_harmless_changes`, `even_if_they_are_over_4096`, `nor_for_a_witness_that_dies_between_two_pages`.
- **A10.** On a host that reboots without a relay, remote groups admit nothing by way of a router VM while only a gateway has newer config (promise 5). Members' own packets pass.
  A gateway cannot say that no member was deleted, and another VM may have its address. Test: `a_member_is_admitted_by_way_of_a_router_vm_although_only_a_gateway_is_ahead`.
- **W10.** A gateway that reboots from 0.1.0 straight into this release while no relay answers may be vetoed on an intact disk, if no other gateway shows that its config is level with theirs (promise 5).
  That release claims revisions that it has not logged, and hosts hold too little to check them. Upgrade while a relay answers. Test: `so_does_one_that_reaches_no_other_gateway`.
- **W2.** Someone who can read the underlay can keep a rebooted agent dark until its config is confirmed, if at least as many of its witnesses are dead as answer, by objecting in their names.
  Otherwise it takes the control plane's signature, or a steady flood of false ones. Demanding that always would let an old disk serve beside a cloud that was founded again, and no certificate outlasts a new secret. Test: `nor_in_the_names_of_most_witnesses`.
- **C40.** A restore can end the connections of a VM that moved after the backup or just before it, if the VM then runs on the backup's host: TCP through NAT, and others that only the server would resume.
  About 8 in 10,000 simulated runs show it. The restore erases the list of hosts to ask. Letting TCP prove itself by its numbers was built and undone, since it could give a second translation. Bind such a VM where it runs.
  Test: `a_guest_that_is_moved_back_to_the_backups_host_keeps_its_connections`.
- **B183.** A move can end a VM's TCP through NAT if its new host has rebooted since it was prepared, and two of these hold: the old host has too, a gateway is down or has restarted, the new host has had the VM or may have before a restore. Nothing then shows that the guest has not been there, even if the move is given up.
  Tests: `a_move_back_keeps_tcp_although_both_hosts_have_rebooted_since_it_was_prepared`, `a_move_back_keeps_tcp_if_its_new_host_has_rebooted_beside_a_dead_gateway`.
- **B184.** A connection is dropped if it reuses an earlier one's socket or NAT port, and two gateways or two hosts' tables disagree in an unknown order. That takes two losses of state beside a silent gateway, or a host that has missed a move. Picking one would be a guess.
  Tests: `a_socket_that_was_used_again_after_a_boot_outlasts_a_second_loss_of_state`, `a_socket_connected_anew_on_a_host_that_missed_the_move_keeps_its_connection`.
- **B282.** A guest that sends nothing and answers no ARP probe cannot be called if both hosts of its unrecorded move have lost their state, or if it is emulated and bound again after a restore.
  Nothing else shows that it runs there. After such a move an emulated VM is asked only once it has named its run again. Test: `a_silent_guest_that_answers_no_probe_is_found`.
- **C33.** A VM's TCP through NAT ends if the host of an abandoned move has lost its state, and the VM's next binding or rollback comes over two million of its tenant's writes after that move. Its record has no room for more.
  Test: `an_abandoned_move_ends_no_connection_after_millions_of_other_writes`.
- **C31.** In the 15 minutes after a reboot, an agent may drop one round trip's packets as `too_old` from a peer that has lost all its data packets and its answers for seconds. They echo its old clock, and look like
  packets that are seconds late. Every other such echo is now ignored. Test: `a_packet_from_a_peer_that_has_lost_all_since_a_reboot_is_not_too_old`.
- **R52.** Tunnel packets can be delivered late, though never twice, if they have no timestamp to echo yet or are held for a multiple of 131 s, and none overtakes them.
  That is left to an underlay that lets them go one by one and loses the replies, to the first packets on a path that takes seconds, and to senders of 0.1.0. Test: `packets_that_the_underlay_lets_go_one_by_one_are_not_delivered_late`.
- **N26.** A restore ends the connections on NAT ports that the backup gives to another VM, if every gateway reboots before it has told the store whose they were, and one then stays silent for 2 minutes.
  That one may have ended the ports' rest, and a late word could take ports that are in use. Test: `and_also_if_another_never_comes_back`.
  The same holds if one has lost its disk or left the fleet, all stay down for 4 minutes, or the restore came within 4 minutes of another.
  A late word does come if all gateways' disks go back to before the restore, or to its first 2 minutes while their clocks go back too. If the API servers have restarted too, and so rest the ports again, it ends the other VM's connections.
  Tests: `nor_do_gateways_whose_disks_have_all_gone_back_to_before_the_restore`, `nor_if_its_clock_has_gone_back_with_it`.
- **B31.** A restore ends the connections on a router's further address that the backup lacks, if an enrolled gateway is down for the next 2 minutes or has lost its disk.
  That one may know that another tenant has had the address. This is the price of N65's fix. Retire a dead gateway at once. Test: `so_it_does_while_a_gateway_is_down`.
- **K11.** A guest that outlasts two restores loses its NAT connections if another VM got its ports as an active range between them, even one that it never used.
  An unused spare does no such harm. Gateways keep no record of TCP on other ranges, so they cannot tell. A rebooted one takes a spare with only idle connections for unused, and those end. Test: `nor_does_an_unused_active_range`.
- **N40.** If a gateway restarts in the 4 minutes before a restore, and every other does too or falls behind, new VMs can lack NAT until 4 minutes after that start, and `status` fails. That was narrowed to tenants
  whose routers are all from 0.1.0, or that have ever given up an address's highest ports. It holds for all tenants if no gateway has heard the old store since a reboot, as after a power cut that took the store:
  that is the price of N62's fix. Test: `a_new_vm_behind_a_router_of_the_first_release_does_not_wait_for_a_restarted_gateway`.
- **Row 56** of [the list of promises](../../tests/contract/PROMISES.md). A store member that reboots beside a dead one waits for it or for `force-start`, if the rest are no majority.
  It used to start unaided, which could lose writes ([S4](S4-old-disk.md), S5). This is the price of those fixes, and `make contract` exits with 1 because of it.
  Test: the episode `reboot_beside_dead_member`.
- **Y2.** Over 512 addresses that together connect faster than a relay or an API server accepts fill its backlog, so that others' connections take seconds. Those that are open go on.
  Fewer get a backlog apart, but the kernel takes no longer list without privileges. At the store's etcd one such address is enough, and a crowd can also close an address's first handshake since etcd started (Y13).
  Use a firewall. Tests: `backlog_isolates_thousands_of_flooding_addresses`, `one_address_cannot_fill_etcds_backlog_for_all`, `strangers_close_no_first_handshake_with_etcd`.
- **Z20.** A crowd at a metrics port can close a health check whose request comes in pieces or a second late, or at any moment before it while idle callers fill the kernel's queue of handshakes.
  The rest are now answered. Nothing tells such a caller from the crowd. Let only monitoring and routers reach those ports. Test: `a_crowd_at_a_metrics_port_closes_no_check_that_comes_in_pieces`.
- **N8.** On a path of 60 to 150 ms whose delay steps up and down by 30 to 80 ms every few seconds, new connections can be shed as if it were full.
  A longer path is learned, unless it is also seldom heard. On these each step looks like a queue that shedding holds. Tests: `shedding_ends_on_a_shorter_path_whose_delay_steps`, `shedding_ends_on_long_paths_that_are_seldom_heard`.
- **B4.** If a stall sheds thousands of connections of some 40 or more tenants, and the agent stays busy, another tenant's few that were shed with them can fail for good.
  Such tenants do not count as surging, and more than twenty second chances a second would prolong the overload. New connections pass. Test: `a_surge_of_a_hundred_tenants_leaves_another_its_second_chances`.
- **R50.** If there are over three relays and all that work are starved of CPU, each starved one that takes TCP connections but serves nothing delays a host's changes by 4 s.
  It looks like one that is working off a crowd, and racing those made a storm of handshakes. Others are passed over in time, unless that happens twice in a minute.
  Test: `among_eight_starved_relays_those_that_hang_hide_no_other`. A hung relay that recovers but leaves its stream dead is found late too: after up to 33 s if it is still starved, and 3.7 s if it is 300 ms away (`a_recovered_relay_that_is_starved_or_far_away_gets_a_new_stream_in_time`).
- **B430.** If all relays hang and flap between starved and well, one that recovers but leaves its stream dead is found after about 6 s.
  More tries cost handshakes and saved under a second. Test: `a_relay_that_said_it_was_well_while_it_hung_gets_a_new_stream_in_time`.
- **R23.** With 4,000 hosts on one 32-core machine at 20,000 connections a second, `corvale-faults` is invalid, as with 0.1.0, and up to 17 connections wait over 3 s when 200 busy hosts restart.
  `corvale-failover` failed two of its last three runs on a quiet machine, where 0.1.0 passed all three. Both missed the limit for first tries, and in one 2,917 connections never completed and changes took effect late. Runs that lose 2 to 4 cores to the hypervisor also break connections, as 0.1.0 does then. Hosts use 15% more CPU than in 0.1.0, partly because each first contact needs a handshake.
  Test: `an_exchange_after_a_short_pause_costs_no_more_packets_than_any_other`.

## What had changed since 0.1.0

- **Gateways that all reboot just after a restore** still tell the store whose NAT ports were whose (N26). Their note and their reports have a field for that.
  They stay silent, and those connections end, once their clocks show 4 minutes since the restore. One that was unconfirmed before the restore needs every other's answer.
  The note has three more fields for that: `held`, `is_undated` and `seen_at`.
- **An address that the backup lacks** goes back to its tenant only if every enrolled gateway answers (B31), none knows of an epoch in between, and no other tenant has had it since (N65). Otherwise its connections end.
- **A backup of 0.1.0 in a wiped store** no longer leaves every agent without changes (B32).
- **A gateway that one restore has erased and the next brings back** stays out of service for the hold-down (B30). Its note has the field `told_epoch`.
- **A gateway that for a hold-down had neither current config nor an answer from every other** stays out of service after a restore until another shows that it has missed no epoch, or for the hold-down (B100).
  It waits a second for silent ones. The only survivor waits until a hold-down after the dead ones are retired. A restart in the hold-down also puts out one that has missed an epoch (B140). A spare word of `nat_record.table` keeps the time, which has no floor of 5 s (B161).
  Gateways that heard no relay or host for that long do not vouch for each other, and a lone one stays out (B162). So does one that a witness has shown an epoch in between, which sets `told_epoch` too (B160).
  Gateways that have all rebooted without the store wait after a restore until every enrolled one answers, so retire a dead one (B164, B220). If one has lost its disk, all wait for the hold-down (B221).
  Without the store, rebooted gateways stay out of service until one of them reaches a host (B224).
- **A gateway that has skipped an epoch** stays out of service for the hold-down, if the store, a relay or a host knows of that epoch (B230). The fleet's keyring has the optional field `earlier_epoch`.
  For a hold-down after a restore each gateway asks ten hosts a second, even if it had no address (B380). A host shows its last earlier epoch too (B320, B381): the question has the optional field `before`, and `witnesses.note` has `earlier`.
  A host keeps that in `epoch.note` on its config disk too, with one more thread, and may wait 100 ms for it at its start (B420). Both notes also have the optional field `latest`, so a host that joins after a restore has that file and thread too (B440).
- **A rebooted host without a relay asks its witnesses again,** twice a second (W31). Questions have the optional field `before`, and answers `knows_ports`.
- **After a restore, an address that a gateway's note lacks** rests until all report that they were no further on, even if their config was current, so beside a dead one until a hold-down after that is retired. Free ports wait for one that was further on (B200).
  So does one that only unbound ports had, or that had already rested (B251). After a restore that erases a gateway they wait as beside a dead one, and so do free ports if no config was current (B250). The same holds if one is retired before it has reported (B360, B412).
  A lag counts for up to 2 s longer (B202), and a restart in the ports' rest always begins the hold-down again (B203). A report's `agreed` now has what the asker held, and not the least of all (B201).
- **An agent dials starved relays in turn** until one takes the connection, and uses its standby streams to them (R50). That costs up to one more handshake in 8 s, and one for each relay at first.
  Once its changes are late, it also gives 4 s to each starved relay whose replies come late (B252), and tries those first (B361). One that is well again is tried at once, for a few more handshakes (B410, B411).
- **The status** has the field `gateway_missing`: VMs need a gateway, and none is enrolled (Y14).
- **A host or gateway syncs a change to its disk before it uses it,** and waits up to 250 ms for that (K10).
- **`status` fails** while a host's packets to another go unanswered (Y15), a host reaches no gateway or VMs need one and none is enrolled (Y14), or a running VM has no NAT range (Z21).
- **A host that reboots without a relay** closes the ports that its peers know to be deleted (A10). One that has missed a rule's deletion, a port's going down, or the loss of a group, an address or a route, does without that alone (W3).
  Relays sign the fleet's keyring, so that a stranger can seldom veto it (W2).
- **A gateway that hears no relay stops** when a host proves a restore (R1), or when another rebooted one has been vetoed (R2). One that reboots out of 0.1.0 is no longer vetoed beside a gateway that holds the same (W10).
  Without a relay, gateways tell hosts what their disks have had, so one that then reboots on any older disk waits for a relay (B73).
  Hosts and gateways name the public addresses and ports that VMs have just lost, and a rebooted gateway that lacks that does without them (B130, B150, B153, B154). Batches and witnesses' answers have the optional field `given_up`, and gateways ask for it in pages (B151).
  Until a relay is back, even one on an intact disk does without a whole tenant if it lacks a change that a host got only from a relay of 0.1.0 or one started since (B152). It stays out if a witness falls silent between two pages (B151), even another gateway's (B241).
  Pages go from old to new (B240), and have the optional fields `unread` and `unread_of`. Each entry has `tenant`, so that a full list costs only the tenant with the most, unless thousands fill it (B242). Fragments pass on a VM's other ranges (B243).
  A list that changes while it is read is read twice (B330), and a gateway waits for the pages that another lacks of a third (B331), by the optional fields `digest`, `unread_gateways` and `unread_hops`. Such a wait is passed on to further gateways, and so lasts longer (B390, B431). A rebooted host gives no page before its log is in use (B332).
  Meanwhile `restore.note` has that field too, and `unread`, and 0.1.0 cannot read it (B132). A trace shows the drop (B131).
- **Hosts without current config tell the gateways less often** only if more than eight of those were enrolled before the first tenant. Their ids say so, and an epoch now has room for 4 million enrolments (R31).
- **After a restore, gateways wait for every other gateway,** even one that the store has forgotten, before they carry an address that may have changed tenants. Enrol that one again,
  and retire any that is dead. `status` says so (R1).
- **Moves that Nova leaves open** are ended on the hosts' word. `status` and the alert `MeshgateMoveStuck` name any other.
- **A store member that reboots beside a dead one now waits** for it or for `force-start`, if the rest are no majority: starting unaided
  could lose writes (S4, S5). One that reboots beside a majority keeps its disk. A damaged database is found and replaced (S13).
  On a machine without a free inotify instance, or without file leases, every restart of a member counts as a reboot.
  Heads and records are written with a checksum of 8 bytes, and other keys with one in a second key. Release 0.1.0 skips both.
  The supervisors add such a second key to each that 0.1.0 wrote, about 130 bytes, until the store is 40% full. Until then a reader must reach two members.
- **A store member's log is checked as etcd starts and as its probation ends** (S5). For the first, etcd reads its peers' authority from a named pipe, `store-NAME.gate` in `--runtime-dir`,
  and so waits while its supervisor is frozen. For the second, etcd is killed, and a leader hands nothing over. The logs also decide against copied damage in a value of 0.1.0, for which supervisors have a new question (S21, B20, B21). Only a log that still has every entry is heard (B80).
  A dispute reads the databases up to twice more, to find hidden checksums and missing records (B190, B194). A missing record whose write had a rival is left to numbers (B260), as is one that only its holder's log vouches for (B370). While a member is down, the leader reads its log before it gives keys of 0.1.0 a checksum (B192). If that log is not whole, it asks the other supervisors a new question, and waits if one of theirs is (B371).
  A database that is replaced as damaged stays in `--dir` as `db.replaced`, if there is room.
- **`etcd` has a `main` of its own.** Under a supervisor each of its ports holds 1,024 strangers and half of its descriptors at most, and it has no lock or election service (Y13, B22).
  Its `/metrics` is gathered ten times a second at most and is not compressed, and that port gives one answer for each connection. While 256 requests wait for the page, more get 503 (B191).
  A member that starts no longer serves 6 s late (register-13).
- **The audit log** lists a bulk request's ids as `created_in_bulk`, and an enrolment's `query` names its hosts (A11).
- **`force-start` is not obeyed** by a member that finds that the others have a majority, and the command then fails (S41).
- **An API server with the new `--dir`** (or `MESHGATE_API_DIR`) knows after a restart that the store was wiped or rolled back, and who was retired (S16, O2, T4).
  Without that flag it uses a folder `.meshgate-api-*` beside its `--audit-log`.
  To found a new cloud with the same secret on its machine, run `meshgate new-epoch` or empty that folder.
- **Backups and servers' starts** finish on a nearly full store and over a slow link (S9).
- **One translation for a connection's life,** also through a crash loop, a lagging relay, an unbinding, a late RARP, a restore, a guest that follows its binding late and a jump of the clock (C1 to C10, C23, N7, register-2).
  A boot now takes 1 s to prove where nothing else vouches for a guest. Emulated VMs should [number their runs](../../docs/operating/agent.md).
- **Connections survive** a long pause of their agent, an old host that is silent for up to 2 hours, a move to a rebooting host, and a restore
  that erases their guest's move (P6 to P8). Gateways carry nothing of an evacuated VM's old copy.
- **NAT ports.** None is taken from a live DNS flow. Queries use the spare range instead, which has 2,560 ports for a router's first
  ten VMs. Without the store any other VM, and any that 0.1.0 bound, can send one resolver 17 queries a second, and no longer 70.
  A router takes its second address at 51 VMs, not 89. `--nat-spare-ports` sets one size for all.
- **NAT.** It works behind two routers, and through a router that static routes lead to. UDP from a forwarded port leaves by that
  forward, and an older flow that nobody has answered gives way to it (D9).
- **A restore** keeps the enrolled and retired agents and the keys in use, starts a rotation, and leaves nothing behind if it fails.
- **`force-start` begins a new epoch,** with a restore's 20 minutes without new public addresses. A store that has gone back is closed until
  `meshgate restore` or the new `meshgate new-epoch`. An empty one answers 503 until the first `enrol`.
  An API server that starts holds requests for up to 4 s, until most agents have connected, since they would know that the store has gone back.
- **A member that went on with `force-start --alone`** never gives up its disk for the members that it dropped (Z5).
- **`force-start` waits 30 s** for the supervisor's answer, and not 1 s. It no longer exits with 0 when its socket breaks (F6).
- **NAT after a restore.** Connections on a range from after the backup go on. For 4 minutes gateways carry no range, floating IP or
  forwarded UDP port that another VM had just before, counted from when they all have the restore. That includes any that it has given up since a gateway died or fell behind (N70).
  After a second restore they ask each other about ports that still rested, which takes one more field in `restore.note` (N71). One that was behind drops floating IPs' packets for up to 1 s while it asks (N72).
  It waits up to 4 minutes for a gateway that it hears and that was further on (B72). A VM that the restore brings back can wait like a new one, which takes another field (B70). A gateway's lag can count twice (B71).
  It then asks every gateway, even a dead one (B110), but a silent one less often (B111).
  They ask each other about ports that they have not seen (N24). If all have restarted in the 4 minutes before, new VMs wait out the rest of those,
  but only behind routers from 0.1.0, in tenants that have given up their highest ports, or if none has heard the old store since a reboot (N62), and `status` then fails (N40). On their word a VM gets back ports that the backup gives to another, or whose address it lacks (N26).
- **A move is complete only once its guest has spoken on the new host.** Until then the old host keeps its table (register-2).
  A guest that comes after its binding has its NAT flows confirmed first. That takes a round trip, and for TCP up to 500 ms if the old host has died. If a gateway has failed too, its UDP through NAT ends, and new TCP needs the store (B51).
- **A move back to a former host that cannot be reached** stops the guest's UDP through NAT while a gateway is silent too, until 191 s after the rollback (C42).
  Its TCP through NAT must then go on near its last numbers, and a handshake may need one more SYN (C60). A download whose acknowledgement leaps by over 16 MiB ends (B90).
  Agents keep two numbers in memory for each such flow whose server's FIN has overtaken data. After a restart or a move its guest must wait for the server's next segment (B176, B211, B212).
  A guest that starts during such a move loses its UDP too once a relay has answered, and so does one whose host loses its records then (B173, B213, B215).
  A switchover copies the whole table again if it has a flow that must prove itself (B175), and takes one more round trip if a former host has rebooted during the move (B170).
  In any move, a held segment that is far from a flow which has just changed must be sent again (B91).
  Ownership records, pulls (B50) and chunks have one more field, and flows use three bits in new ways. Release 0.1.0 ignores all of them.
- **A host that has rebooted no longer vouches for a later binding by its boot time,** which let an outdated table of translations pass for whole (C62).
  If the next host has rebooted too and no gateway can show that it sent nothing, the guest has lost state. No format changes.
- **A SYN to the outside that a guest's old host passes on** waits until the new host has the earlier tables, and after 700 ms must be sent again (C63). So must one that a filter hands back before the port is active there.
  The same holds for one that the guest has sent before its stay began, and the rules for late segments now cover resets in a handshake and all that a filter hands back (B174, B214).
- **Gateways carry no source NAT for a host that has missed a port's move away and back,** not even of open connections, until it hears a relay (B185). No format changes.
- **A host that waits for a frame from a silent guest sends it an ARP probe each second,** also to an emulated VM, which must answer (B280). It keeps an unbound port's fence for 10 minutes (B281). No format changes.
- **Nor if the port was then unbound or bound many times, nor its TCP if it has missed a restore** that may have erased a move (B270). No format changes.
- **A host that has rebooted needs the proof by clocks** to take TCP through NAT in a prepared move back, and in any move of a port from before a restore. Without it those connections end (B271, B272): 15 of 10,000 simulated runs lose one, where 9 did. No format changes.
- **Three more kinds of move keep TCP through NAT** (B180, B181, B182). After a reboot of a prepared move's new host, the old table may wait for every gateway's answer. No format changes.
- **Fragments behind a shared address** are dropped as `hold_down` if their identification last left with a fragment missing (D8).
- **Deleting the route to a filter** cuts the UDP that went through it, where it got another translation (A45). For 191 s after a filter has moved or lost its state, it starts no UDP through NAT from a neighbour's address.
- **An unbound port keeps its NAT ranges** until it is deleted or its `device_id` changes, so a running guest that is bound again keeps its connections (C3).
- **TCP through NAT** avoids ports that a server with `tcp_rfc1337` would refuse, also with timestamps. A port inside another's address pair turns `ACTIVE` only once all its tenant's hosts have it.
- **Agents find the one relay that works within 3 s,** even if the others answer probes or UDP is filtered, and a slow path no longer cuts them off (R4, R5, T2, R21, Z3).
- **Gateways** route every public subnet by themselves. Their unit keeps tenants from the machine's kernel, and forwards only to and from the TUN device.
- **Rules and routes.** A remote group matches its members' addresses, whichever VM is the next hop. No packet skips a VM that a route or a MAC names.
  A floating IP follows a route to another VM. What that VM passes out for the first now leaves by the first one's public address, once both hosts are upgraded (D7).
- **Ports' ids** are no longer predictable, and no two give one device name. A port that 0.1.0 made is not placed on a host that has been
  away since the API server started (X5). Such a binding waits 4 s for the host, and then gets 503 (N60).
- **A deleted floating IP's ports** rest for 4 minutes before they can be a NAT range of the same tenant (N61).
- **External networks** and their subnets can be changed only by an admin.
- **Passwords** can no longer be guessed by way of made-up tokens (A8).
- **The audit log** is rotated by renaming, and loses no entry to that (O8).
- **Keys.** The daily rotation waits for an agent that has no relay, and the alert `MeshgateRotationWaits` names it. A new secret rotates every tunnel key.
- **An agent that starts on a copy of its `--runtime-dir`** does without that folder's guards, as if it were empty (T20).
- **Relays** limit what one agent's certificate may send them, and how many handshakes one address may leave open.
- **The tunnel accepts no packet twice,** even after a reboot. The first packet to a peer, and the first after its restart or 2 s of silence (30 s among many hosts), waits one round trip.
  `sessions.table` replaces `peers.table`.
- **No device stops a host's packets,** whether it is down, leaves or is slow to find, and neither do dead hosts. A port that found its host full works once there is room. The config log stays bounded, and a slow catch-up ends (R6 to R8, R10, D5).
- **A guest whose device is made while its agent stalls** can still prove its boot. That costs one more netlink request for each device that is found (C61). Of two answers about one device, the later stands (B171).
- **A gateway exits when its TUN device is deleted,** so that its unit makes another. No project can exceed 160 MiB, whatever its quota. One that already does reaches its upgraded hosts (R12).
- **Old guests' long UDP datagrams** (UFO) arrive (D11).
- **`meshgate status`** asks every server in `MESHGATE_API`, and fails if one is dead or has a problem. It also fails while ports are bound
  to a retired host; they are bound anew once a new host of that name connects.
- **`meshgate evacuate`** exits with 1 while a move to one of its hosts is prepared, and refuses `--rack` where a retirement has shifted the count.
- **Limits:** the work of deciding a project's writes is limited (429, or 413 for one bulk request), and so is what waits for a login.
  A request with a large head or body counts more than once towards `--max-connections`, and callers who have not logged in share 8,192 of those.
- **A newly enrolled gateway** gets an id above 8,388,608, by which other gateways know it (T23).
- **Old disks.** A rebooted agent asks its peers whether its config is too old, and drops what that could affect (`outdated`). A lone gateway returns with no control plane,
  and a host never deletes its copy, but holds room for it in `config.spare` (R2, Rb, R9, Re).
- **A deleted rule or route** holds against a stale sender. Gateways now keep every tenant's rules, networks, subnets and routers (P5).
- **After a restore,** an agent that the store does not know carries no public address, and `status` names it. Floating IPs read `DOWN` until every gateway has the restore.
  A gateway that has lost every relay, another gateway and most of the fleet stops after one hold-down (R1, W1).
- **With more than eight gateways,** one that reboots while the control plane is down waits up to 3 s longer for witnesses (R31).
- **A host that one gateway cannot reach** gets its packets by way of another (Rc).
- **Floods.** An address that keeps connecting to a relay or an API server gets a backlog apart, so each port shows two listeners (Y2). A metrics port keeps 128 connections (Y12).
  A tenant's forwarded UDP ports take about 8,000 new flows a second through each gateway, on all hosts together (D3).
- **A connection that a busy agent has shed** counts as new again after 2.5 s (R51). An agent gives twenty such chances a second, and one tenant ten, as do all that surge together (B4).
- **An address that only unbound ports had** rests after a restore, if a gateway has just restarted or lagged (B1, B40).
- **A gateway that reboots out of 0.1.0** waits for a relay if another that is ahead cannot show that it lacks no release (B2).
- **Nova's `migrating_to`** counts as a move, so it goes before other writes. A full store refuses an update that does more than move a port (B42).
- **A tenant's first revocation in a second** has a further 125 ms to wait for an agent's disk, and its next two half of that. So a run of changes can be 125 ms later, and other changes go that much longer without a wait (B3, B41).
- **Long paths,** up to a round trip of 700 ms, no longer shed packets for good, nor do those of over 150 ms whose delay steps (N8). A new guest loses no datagram as its boot is proved (F10).
- **Packets that the underlay holds back** are dropped also in a one-way stream, and after minutes (R52). That costs such a stream a packet and a handshake every 15 minutes, and a round trip's packets after an outage or a step of either clock. A challenge lapses after 4 s (B60). `sessions.table` has 34 bytes more for each peer.
- **A refusal on HTTP/1 waits up to 50 ms for its request's body,** and otherwise says `Connection: close` (B460).
- **Memory.** An agent gives back what rewriting its config log took, and from then on keeps its heaps short (M1), and a gateway forgets NAT ranges that have rested (M2) and frees the tables of emptied projects (B163).
- **A host with `--taps`** also writes `devices.note` to its config disk, and may wait 100 ms for that at its start (O5).
