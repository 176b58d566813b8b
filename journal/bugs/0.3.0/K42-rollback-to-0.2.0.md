# K42: a rollback to 0.2.0 ends TCP connections (open)

**Found by** the promise checker's episode `rolling_upgrade`. **No fix was attempted.**

Release 0.2.0 refuses a later rollback guard, and its programs cannot change. A fix would have each later agent also keep that release's records of every port until the upgrade is final.
Those choose a table by binding, which is what gave second translations before runs had names. There is no fast test, because it needs 0.2.0's programs.
