# I3. A host that was behind took a stranger for a group's member

- **Found by** an outside test of isolation.
- **Seen:** A guest project's VM got a deleted member's address, and 20 of 20 datagrams passed.
- **Cause:** An address that the host did not know as the sender's stood for the groups of all who had it.
- **Fix:** Hosts know each port's project. The one `groups_of` gives a secured peer no group for an address that it lacks, and a guest's port only its own groups.
- **Test:** `projects::a_host_that_is_behind_takes_no_port_for_the_member_whose_address_it_has_got`.
- **Cost:** up to 12 bytes more for each guest's port in a host's config.
