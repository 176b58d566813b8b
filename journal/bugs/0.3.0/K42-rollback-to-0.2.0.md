# K42: a rollback to 0.2.0 ends TCP connections (open)

**Found by** the promise checker's episode `rolling_upgrade`. The case K42 now shows it in 15 s.

**Cause.** Release 0.2.0 refuses a rollback guard with a later format word, and with it the table. Its programs cannot change.

**No fix was built,** and there is no proof that none is possible. Two were weighed:

| idea | what stands against it |
|---|---|
| Keep 0.2.0's format word and its record of each port beside ours, until the upgrade is final. | 0.3.0 takes any guard with that word for 0.2.0's, and rebuilds each table from the old record, without its run's name. So this would damage the rollback by one release, which works, for the sake of that by two. A host also does not know when an upgrade is final. |
| Convert the files when the agent is stopped for a rollback. | The agent cannot tell that stop from any other, so it would be one more step for the operator. Migrating the guests first is such a step already. |

Either would hand 0.2.0 a table that it then chooses by binding, which is what gave second translations before runs had names.
