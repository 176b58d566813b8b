# CC7. One project filled the store with releases

- **Found by:** an outside test of the operator's tools.
- **How it showed:** a member replaced the pairs of a port on a dead host 3,000 times. Every other project's writes then got 503.
- **Cause:** [a release](K11-address-on-a-stale-host.md) counted against no project.
- **Fix:** it counts in the share of the project that gave it up, which may have 64 MiB of them. A write that gives a port a new address or MAC no longer passes as one that frees room.
- **Test:** `what_a_dead_host_withholds_counts_against_the_project_that_gave_it_up`, and the case CC7.
- **Cost:** such a project adds nothing until that host is back or retired.

Deleting a dead host's ports is never refused, and can still add more than it frees: up to 97 releases for one port.
