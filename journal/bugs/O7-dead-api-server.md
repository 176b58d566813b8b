# O7: the upgrade's safety check cannot see API servers

**How it showed.** `status` said that all was well with two of three API servers dead.

**Cause.** The client took the first answer, and no server knows of the others.

**Fix.** `status` asks every address that it is given. One that does not answer is a problem, and so is a problem that
only it has. Behind a load balancer, give it the servers' own addresses.

**Test.** `status_fails_for_a_dead_api_server_even_if_nobody_reads_it`.

**Cost.** A frozen server makes `status` take 6 s.
