# K19: bills did not say what they lacked

**Found by** a review of the documents.

| how it showed | cause | fix |
|---|---|---|
| A host's crash lost up to 5 minutes, unnoticed. | A new table of meters looked like an idle host. | A host names its table, and the earlier ones that were saved whole. If the one last read is not among them, the bill has a *lost* gap. |
| Over 8,191 meters lost counts, unnoticed. | Only a metric told of evictions, and not whether they had been read. | The table keeps the last time at which an evicted meter counted. |
| An old `usage.sqlite` billed the past to this hour. | It kept no time of each host's last reading. | It does, and the bill has a *late* gap. |
| `whois` had no entry for a grant that ended at once. | It was given only the latest view. | The follower gives it each transaction. One that finds no room makes that time uncertain. |

**Weighed.** A counter of crashes on the host would go back with an old disk, and a list of tables does not. Filing late counts under their own hour would add them to bills that have been sent. Naming these hosts in `silent_hosts` would keep programs waiting that poll for an empty list.

**Open.** The counts of a crash are still lost: only a write to disk before each packet would keep them all. Evicted ones are too, and no way to keep those was built.

**Test.** `a_bill_names_the_hosts_whose_counts_a_crash_or_a_forced_retirement_has_lost`, which expects that loss; `whois_has_grants_that_reach_a_server_together_with_their_ends`; and those of `ledger/gaps.rs` and `saved_meters.rs`.

**Cost.** Each API server reads a host when it first connects, and copies its view for each transaction. An agent syncs one small file as it starts. Hosts of 0.3.0 report no crash.
