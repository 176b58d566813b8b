# S16: servers answered from a history that the store had lost (partly open)

**How it showed.** After the store had gone back, a server that "ignored" it answered 200 without newer writes. One that restarted forgot, and served the older store as the truth.

**Cause.** A read accepted any view that was not behind the store. That the store had gone back was known only in memory.

**Fix.** A read fails if the store is behind what the feed has seen. A server that notices *closes* the store, in the epoch key, so that all others stop too, also after a restart. If all servers have restarted, the agents show it: most of them, or five, are believed, so that a stolen one cannot stop the API. An operator then restores, or runs `meshgate new-epoch`.
At first a restarted server answered, and took writes, until the agents had reconnected: 27 wrong reads and 3 writes in one run. Such writes can also hide the loss.
So it now hears most agents, or five, and its relays ([O20](O20-relays-outlive-a-rollback.md)) before it does either, for 4 s at most. Agents whose enrolment was lost too now count; one of them could fill a relay's list of five, so that the store was never closed.
An agent that a relay has once found ahead stays refused and named. It used to be served, with its lost changes, as soon as new writes had used its numbers again.

A server with a `--dir` now also notes there the last revision that it saw, and closes a store that is behind it. Relays keep nothing: one more witness on the same machines adds little.

**No fix is possible** if those notes went back too, and no relay or agent that knows better is heard in the 4 s. Two histories then leave everything that can be reached the same:
a power cut at revision r that left the fleet dark, and a rollback of all control machines to r. The first must be served. The store is closed when the agents come, unless its revision has passed theirs by then; an agent can then keep a lost change.
The note is written up to 250 ms after the answer, so a crash can cost it the last writes. Without `--dir` the note is beside the audit log. That covers `meshgate up` and the units of 0.1.0, whose command lines must also suit that release. A server with neither flag has none.
`meshgate up` deletes those notes if no store member has a disk: no agent's outlives it, so that is a new cloud. A folder that cannot be read counts as a disk, and so does a link that leads nowhere. An empty mount point does not. It used to wait two minutes and fail (`up_again_without_the_stores_data_founds_a_new_cloud`).
A note on the relays was weighed: they have no disk either, and one that has not restarted is a witness already.

**Test.** `no_server_answers_from_a_store_that_went_back_until_a_new_epoch`, `agents_close_a_store_that_came_back_old_and_then_follow_its_new_epoch`, `only_most_agents_are_believed_that_the_store_has_gone_back`, `a_server_that_starts_gives_agents_time_to_show_that_the_store_has_gone_back`, `a_server_with_a_disk_closes_a_store_that_went_back_although_it_hears_nobody`, `nor_does_one_that_has_only_an_audit_log`, and `writes/witnesses.rs`. Expected to fail: `a_store_that_went_back_stays_shut_although_no_relay_or_agent_can_be_heard`.

**Cost.** An API server answers up to 4 s later while most agents are away, and syncs a small file up to four times a second. The API is down until an operator acts. Five stolen agents that are not retired could cause that. 0.1.0 cannot read a closed store.
