# A name server that was deleted under 0.4.0 went to another project

- **Found by** a reading of the journal, and then shown on real processes.
- **Seen:** after an upgrade, with a full pool, a third project's new VM got 30 of 30 datagrams for a former name server that a subnet still named.
- **Cause:** release 0.4.0 left no `FormerServer`, so the address was only given out last. Release 0.5.0 [could miss one too](QS2-server-deleted-just-after-its-naming.md).
- **Fix:** until the store has the key `recorded-servers`, upkeep writes a record for each free address that is named. It writes that key once every process has format 6 and no record is missing. A backup from before lacks the key, so its restore repeats the work.
- **A wrong guess** was that upkeep comes soon enough. The case's upgrade took under a second, and broke again. So requests also pass over those addresses until the key is there.
- **Why only once:** nobody knows whether such an address ever had a server. If that held for good, a project could keep a whole pool by naming it.
- **Tests:** `an_upgrade_keeps_the_named_addresses_that_were_given_up_before_it_and_no_later_free_ones`, and the case KN13.
- **Cost:** a named address that never had a server is kept too, for as long as it is named. A public one counts against the quota of the project that names it.
