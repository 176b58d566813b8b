# K42: a rollback to 0.2.0 ends TCP connections (open)

**Found by** the promise checker's episode `rolling_upgrade`. The case K42 now shows it in 15 s.

**Cause.** Release 0.2.0 refuses a rollback guard with a later format word, and with it the table. Its programs cannot change.

**Failed attempt** (e4b33109). It kept 0.2.0's format word, wrote that release's account of each table beside ours, and marked the guard as ours in a word of the header.
The case K42 then held, also for a rollback to 0.3.0, and `rolling_upgrade` passed with seed 1. But:

- `moves_during_upgrade` lost the connections of all six guests that left during their host's upgrade, in both runs. Without the attempt it passed in all three. The likely cause is that 0.2.0 uses the marked word itself.
- The largest record no longer fits its block, and one that is cut short can cost the host its whole guard, with no rollback at all.
- By its code, 0.3.0 takes such a guard for 0.2.0's, and doubts every hypervisor's report. That puts the rollback by one release at risk for the sake of that by two.

The first two could perhaps be mended, so this is no proof. 0.2.0 would also choose the table by binding, which is what gave second translations before runs had names.

**Not built:** converting the files when the agent is stopped for a rollback. The agent cannot tell that stop from any other, so it would be one more step for the operator. Migrating the guests first is such a step already.
