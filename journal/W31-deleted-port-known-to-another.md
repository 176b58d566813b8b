# W31: a rebooted host carried a deleted port, although a host in reach knew better (partly open)

**How it showed.** In three tests of [A10](A10-remote-group.md)'s roll call. The first two witnesses fell silent, and a third was never asked. A host that the disk did not list sent packets, and was not asked since a gateway had given its version.
The only witness had rebooted too, and kept the result of its own roll call to itself.

**Cause.** Witnesses were chosen once, by version alone.

**Fix.** When a call fails, the other witnesses are asked again. So is a sender with a version that no host has been called for. A rebooted host names the 32 newest ports that it knows to be gone.

**Test.** `a_third_host_is_asked_if_the_first_two_fall_silent`, `so_is_one_that_the_disk_does_not_list_*`, `a_rebooted_host_passes_on_which_ports_are_gone`.

**Cost.** One more round of questions when a witness dies during a roll call. Packets do not wait for that.

**Still open.** Beyond those 32, a witness that has only heard of a deletion counts as stale. So does one that hears of it after it was asked, since its own version does not rise.
Asking every witness again throughout an outage was not built. `a_deleted_port_is_closed_although_the_only_witness_learns_of_it_later` is expected to fail.
