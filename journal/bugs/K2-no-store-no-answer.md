# K2: an API server that found no store refused connections for 3 s

**How it showed.** In `tests/machines/rehearse`, 702 writes went unanswered after a power cut of all control machines.

**Cause.** A starting server does not listen while it reads the store ([O23](O23-api-starts-late.md)). It learnt that there was none only when a read ran out of time.

**Fix.** It listens as soon as its first look at the members shows none that has a leader. If all are merely silent it still waits 3 s: they may be slow, or it may be cut off alone.

**Test.** `a_server_that_finds_no_store_listens_at_once`, and that rehearsal.

**Cost.** A server that starts during an election takes calls while it reads the store, and can refuse some that another could have had.
