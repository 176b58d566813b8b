# One project's writes exceeded a host's number of proxies

- **Found by** an outside test that looked for [QS2](QS2-server-deleted-just-after-its-naming.md)'s mistake in other indexes.
- **Seen:** a project asked one API server for five web load balancers together. Hosts that take 3 proxies got 4, in 5 of 6 runs.
- **Cause:** a host's load was the index's count, less the stored tenant's, plus the edited tenant's. The stored tenant had the queue's last changes and the index did not, so those were subtracted without having been counted.
- **Fix:** the index also counts each tenant's proxies on each host, and that is what is subtracted.
- **Tests:** `writes_that_the_feed_has_yet_to_bring_count_against_a_hosts_capacity`, and the case LD11.
- **Cost:** none.
