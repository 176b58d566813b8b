# S15: a replayed answer showed a network that was long deleted

**How it showed.** A server that was cut off from the store replayed a 201, with the network as `ACTIVE`.

**Cause.** A replay shows resources as they are now, but was made from the server's own view without asking the store.

**Fix.** It waits for a confirmed view, as a read does. This is the trial fix, unchanged.

**Test.** `a_replay_is_as_current_as_a_read`.

**Cost.** One read of the store for each replay, and 503 without a majority.
