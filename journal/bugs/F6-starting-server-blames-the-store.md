# F6: a starting API server said that a sound store had no majority

**How it showed.** `a_server_that_waits_for_agents_takes_requests_and_holds_them` failed on a busy machine. `status` said "the store has no majority" beside a healthy leader.

**Cause.** A server listens before it has read a small store ([O23](O23-api-starts-late.md)). `status` took "never read" for "cannot be read".

**Fix.** If a member confirms a read, such a server says that it is starting. That test now sends its requests once the server waits for agents, which is what it is about.

**Test.** `a_server_that_has_yet_to_read_a_sound_store_does_not_blame_it`.

**Cost.** None.
