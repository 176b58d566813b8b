# P4: a deleted VM's traffic was billed to nobody

**Found by** an outside check of every promise.

**How it showed.** A server that was down during a deletion on a shared network billed that port to the project `""`.

**Cause.** Only the store knew a port's project.

**Fix.** Each meter names its project's tenant. The table grows by two words for each meter, behind its last line, so an upgrade and a rollback both keep the counts. The server no longer guesses from the network's owner.

**Test.** `ports_on_a_shared_network_that_a_server_never_saw_are_billed_to_their_projects`, `a_meter_names_its_payer_and_a_table_without_payers_keeps_its_counts`, and the case P4.

**Cost.** The table has 640 KiB where it had 512, of which only touched pages take memory. A packet pays nothing: the project is looked up when a port first uses a meter.
