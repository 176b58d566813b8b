# A9: VMs stay cut off, and `status` says that all is well

**How it showed.** After `retire --force` and `enrol` under the same name, the host's ports stayed `DOWN`, and `status`
exited with 0.

**Cause.** They were still bound to the old id, and `status` looked only at hosts that report.

**Fix.** Ports on a retired host are a problem in `status`. Once a new host of that name has connected, the API servers
bind them to it within seconds, unless a move is prepared. The first try did so at its enrolment, when the stolen
machine could still be at that address; `a_stolen_host_is_shut_out_even_when_its_name_is_enrolled_again` caught that.

**Test.** `a_retired_hosts_ports_are_stranded_until_a_host_of_its_name_connects`,
`evacuate_and_status_tell_of_the_ports_that_are_left_behind`.

**Cost.** One pass over all bound ports for each `status`, and after each change to the fleet.
