# O5: a repeated event made Nova move a VM to a host without an agent (partly open)

**How it showed.** Nova waited for the destination's `network-vif-plugged`. An API server restarted, and within two seconds Nova migrated the VM, which went dark.

**Cause.** A starting server repeats recent plugs, and an event names no host. A retry, or a tenant's toggle of `admin_state_up`, did the same.

**Fix.** While a move is prepared, the old host's plug is sent only if its device has just been made or has just got carrier. One from before the move is held back.

**Test.** `no_plug_of_the_old_host_is_sent_while_a_move_waits_for_its_new_one`, and `test_nova_moves_no_guest_to_a_host_without_an_agent` with real Nova.

**Cost.** One optional field in a host's list of devices.

**Broken again.** Every server sends every plug. One that had been frozen, or cut off from the relays, took a boot from before the move for a new one, and sent
its plug. So did one that had a plug to repeat and was behind the store. Now the host's list from before the change must itself be from after the move was
prepared, and no plug is sent while the host knows a placement that the server does not. Test: `a_server_that_was_behind_sends_no_plug_from_before_the_move`.

**And then too strict.** A server that starts has no earlier list. So if every server died just as a VM was started beside a leftover prepared binding, Nova timed out. Now the host, which misses none of its
own lists, marks such a device.
Test: `a_server_that_starts_repeats_the_plug_of_a_vm_that_was_started_beside_a_leftover_binding`.

The host keeps that in `devices.note`, so it outlasts the agent's restart. That costs one write to the runtime folder for each list.
Test: `a_vm_beside_a_leftover_binding_gets_its_plug_although_its_agent_restarts_too`. See also [A44](A44-plug-after-a-call-off.md).

A host with `--taps` keeps a copy on its config disk, so the note outlasts the runtime folder and a reboot. An old copy only knows less, and another host's is refused.
That costs a thread, a write without a sync for each list, and up to 100 ms at a start without the runtime folder. Test: `a_host_that_loses_its_runtime_folder_still_knows_which_devices_are_new`.

**Still open:** if the agent loses both copies, or was down for both the move and the start, nobody knows which came first, and a wrong plug does more harm than none.
In one history the VM starts and then a move is prepared, and in the other a binding is left over and then the VM starts. The store, the device and the agent's folders end up the same, since the kernel keeps no time for a device.
Only the server that prepared the move saw the difference. It could save the old host's device with the binding. But its list of devices may be from before the start, and it would then cause the wrong plug.
`a_vm_beside_a_leftover_binding_gets_its_plug_although_its_agent_loses_its_note_too` is expected to fail.
