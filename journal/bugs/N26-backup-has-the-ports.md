# N26: a restore ended connections whose ports the backup gives to another VM (partly open)

**How it showed.** What [F1](F1-restore-regrants-ranges.md) left. The packets were dropped. So were those on a further address that the backup lacks.

**Cause.** The store gave back only what was free. A host that was cut off can claim ports wrongly, so its word takes none from a VM.

**Fix.** A gateway's word does, since nothing changes hands until every gateway has confirmed its release. It sends the request that a host would
(`gateway/erased_ranges.rs`), for the first half of the ports' rest. The other VM cannot have used them, because gateways rest them. It gets new ranges at once, and so no longer
waits 4 minutes. An address comes back if nobody holds it in the backup.

Connections still end where promise 2 or the backup's config demands it: the backup has the address as another tenant's, or as a floating IP.
They also end if no gateway can show whose the ports were, or none may say so. A late word could take ports that are in use.

At first a mere restart of the gateways just after the restore ended them too. A gateway now goes on asking from its `restore.note`, by the time that its saved record has for the restore.

The simulator took that write for a grant without a rest, and in seed 6033773 for the start of a new rest. It now allows that write only for a VM
that was the last to have the ports in an earlier epoch, and still judges each reply.

**Test.** `a_vm_keeps_the_ports_that_it_uses_although_the_backup_gives_them_to_another`,
`a_vm_keeps_its_ports_on_an_address_that_the_backup_lacks_unless_another_tenant_has_it`, and with Linux guests the scenario `restore_gives_ports_to_another`, failed before.
So did `it_still_tells_the_store_after_a_restart_but_not_once_half_the_rest_is_over`.
`it_tells_the_store_whose_ports_a_restore_has_put_out_of_a_hosts_reach` and `a_gateways_word_takes_no_ports_once_they_have_rested` guard it.

**Cost.** Up to 160 requests a second from each gateway, for 2 minutes at most. A stolen gateway can move ports within a tenant for 4 minutes after a restore.
The address does not wait for the hold-down, and is not held against the quota.

**After a reboot** it does not know how old the restore is. But its own rest begins again, and its note says whether any process has seen half of that pass. If none has, and every other
gateway says the same of itself, the ports have rested everywhere since the restore and will for 2 minutes more. So it asks. `it_still_tells_the_store_after_a_reboot` failed before,
and `a_rebooted_gateway_asks_only_while_the_rest_is_young_at_every_gateway` has the limits. That costs a field in the note and one in the gateways' reports.

At first that let a word come late in three ways. Now it stays silent in each, as it did before:

- The gateway that had served the other VM was deleted, and so was not asked: `a_gateway_that_has_been_deleted_meanwhile_counts_as_silent`.
- It had lost its disk, and took the restore for new: `a_gateway_that_has_lost_its_disk_does_not_say_that_its_rest_is_young`.
- The note had inherited a holder from an earlier restore: `after_a_reboot_it_does_not_speak_for_who_had_ports_two_restores_ago`.

**Late words again.** Four more ways are closed:

- After a restart it spoke for holders that its note had inherited from an earlier restore. The note now lists the ranges that it may ask for: `nor_after_a_restart`.
- The disks went back to the first 2 minutes. The note now has the time of day of the restore, and a rebooted gateway is silent unless its clock shows that less than a rest has passed:
  `a_gateway_whose_disk_has_gone_back_takes_no_ports_that_it_has_served`, `after_a_reboot_it_speaks_only_if_no_rest_can_have_ended_by_the_time_of_day`. A wrong clock never makes it speak where it did not before.
  A record in the store was weighed instead. But a word is late mostly because no API server ran, and then none would have written that record.
- One disk went back to before the restore, so that gateway took it for new. One whose config was not confirmed before the restore now needs the others' word too: `one_whose_disk_has_gone_back_to_before_the_restore_does_not_take_it_for_new`.
- A restart after a reboot could forget that reboot. The note keeps it: `nor_does_a_restart_after_that_reboot_make_it_speak`.

That costs three fields in the note, about 10 bytes for each range. Connections now end if no word has arrived and the gateways stay down until 4 minutes after the restore, or their clocks jump as they reboot.
So they do if one is silent, and the others had rebooted and not been confirmed before the restore.

**Still open.** Every gateway reboots, and one stays silent. It may be serving the other VM. `and_also_if_another_never_comes_back` is expected to fail.
While the store still rests the ports, a word that had never arrived can come late, and end the other VM's connections on them. Every gateway's disk must go back, to before the restore or together with its clock.
No gateway can tell that from a first sight of the restore, or from a quick reboot. `nor_do_gateways_whose_disks_have_all_gone_back_to_before_the_restore` and `nor_if_its_clock_has_gone_back_with_it` are expected to fail.
The fix for restarts caused [N51](N51-forward-taken-for-a-range.md).

**Attacked.** One gateway on a disk from before the restore asked late, although another said that its rest was old. It now waits for the others: `a_gateway_on_a_disk_from_before_the_restore_takes_no_ports_*`.
