# B5: an admin's update that named a host escaped a project's limit of 160 MiB

**How it showed.** In a test of [R12](R12-tenant-too-large.md)'s fix. An update with address pairs and DHCP options was refused, and the same with the port's present `binding:host_id` was saved.
Hosts are sent those, so a project could outgrow what an agent of 0.1.0 takes.

**Cause.** Moves are exempt, and every admin's update with that field counted as one.

**Fix.** It is exempt only if it sets no more than Nova does with a move.

**Test.** `nor_does_an_update_that_also_names_a_host` failed before.

**Cost.** None.

**Attacked.** The same update got into a full store, and one of Nova's was refused: [B42](B42-limits-refused-a-live-migration.md).
