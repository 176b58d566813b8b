# O1: after a forced start, agents silently joined another history

**How it showed.** The disk had missed some writes. An address went to a second tenant, and a rule that the API did not have admitted traffic, under "All is well".

**Cause.** The epoch stayed, so version numbers were used twice. The guide left out the restore that would have helped.

**Fix.** A forced start leaves a file in `--dir`. The supervisor then closes the store, and the leader's copies it into a new epoch, by the code of a restore. The epoch is the present minute, so it seldom waits. A disk that the operator calls current begins an epoch only if an agent is enrolled; API servers notice a loss by themselves ([S16](S16-reads-from-a-lost-history.md)).

**Test.** `a_forced_start_on_a_disk_that_lagged_begins_an_epoch_that_feeds_follow`, and `deploy/rehearse`.

**Cost.** Each forced start costs what a restore does: no new public address for 20 minutes. The API answers 503 during the copy, and for up to a minute more if an epoch began in the same minute. A store that is over half full stays closed until its quota is raised.
