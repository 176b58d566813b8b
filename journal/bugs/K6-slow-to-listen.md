# K6: a starting API server refused connections for over a second

**How it showed.** In `tests/machines/rehearse`, 11 writes were refused, in one run of two. It is what [K2](K2-no-store-no-answer.md) left.

**Cause.** It listened only once it had read the store, or found it down. One member that takes connections and says nothing, as a starting etcd does, could hold up even its first look for a second.
That run's log was not kept, so which step was slow in it is not known.

**Fix.** It listens after 200 ms, unless the store holds over 32 MiB or every member is silent. Requests then wait for the reading. The first look no longer holds anything up.

**Test.** `a_server_listens_soon_although_its_store_is_slow`, and that rehearsal.

**Cost.** A call can wait at a server that is still reading, where another could have had it. With bad store credentials it may listen for a moment before it exits.
