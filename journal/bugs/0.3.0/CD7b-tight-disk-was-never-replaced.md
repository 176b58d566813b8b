# CD7b. A member with under 128 MiB free was never replaced

- **Found by:** a reading of the fix for [CD7](CD7-full-disk-was-replaced.md).
- **How it showed:** its database was ruined, its etcd kept exiting, and the store stayed a member short, although a replacement fitted.
- **Cause:** little free room was taken for the reason of every exit.
- **Fix:** it keeps its disk only if etcd has also said that it has no room.
- **Test:** the case CD7b. CD7 and CC6 show the other side.
- **Cost:** none.
