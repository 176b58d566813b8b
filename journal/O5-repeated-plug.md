# O5: a repeated event made Nova move a VM to a host without an agent

**How it showed.** Nova waited for the destination's `network-vif-plugged`. An API server restarted, and within two seconds Nova migrated the VM, which went dark.

**Cause.** A starting server repeats recent plugs, and an event names no host. A retry, or a tenant's toggle of `admin_state_up`, did the same.

**Fix.** While a move is prepared, the old host's plug is sent only if its device has just been made or has just got carrier. One from before the move is held back.

**Test.** `no_plug_of_the_old_host_is_sent_while_a_move_waits_for_its_new_one`, and `test_nova_moves_no_guest_to_a_host_without_an_agent` with real Nova.

**Cost.** If every API server dies just as a VM is started beside a leftover prepared binding, its event is not repeated, and Nova times out.
