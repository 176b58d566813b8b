# EC1. With its own log file, a full member deleted its sound disk

- **Found by:** an outside test of the operator's tools.
- **How it showed:** as [CD7](CD7-full-disk-was-replaced.md), but only with `ETCD_LOG_OUTPUTS=FILE`.
- **Cause:** since the fix of [CD7b](CD7b-tight-disk-was-never-replaced.md), the supervisor learns from etcd's standard error that it lacks room.
- **Fix:** standard error is added to etcd's outputs. Beside `systemd/journal` etcd [takes no other](FC5-no-start-with-the-journal.md), so there little free room alone keeps the disk.
- **Test:** the case EC1.
- **Cost:** such a log is written twice. With the journal, a ruined member with under 128 MiB free waits for room, as in CD7b.
