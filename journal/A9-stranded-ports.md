# A9: VMs stay cut off, and `status` says that all is well

**How it showed.** After `retire --force` and `enrol` under the same name, the host's ports stayed `DOWN`, and `status`
exited with 0.

**Cause.** They were still bound to the old id, and `status` looked only at hosts that report.

**Fix.** Ports on a retired host are a problem in `status`. When the name is enrolled again, the API servers bind them
to the new host within seconds, unless a move is prepared.

**Test.** `a_retired_hosts_ports_are_stranded_until_its_name_is_enrolled_again`,
`evacuate_and_status_tell_of_the_ports_that_are_left_behind`.

**Cost.** One pass over all bound ports for each `status`, and after each change to the fleet.
