# A20: deleting a binding bound the port to a host where its VM does not run

**How it showed.** A move to B was recorded on the hosts' word ([O4](O4-never-activated.md)), and a later one to C was called off. Deleting B's binding then bound the port to C.

**Cause.** Deleting an unclaimed binding went back to the last inactive one, whichever move had left that behind.

**Fix.** It goes back only to the host that the port has just left. Otherwise it unbinds the port, as deleting any active binding does.

**Test.** `deleting_an_unclaimed_binding_never_leads_to_the_host_of_another_move`.

**Cost.** None.
