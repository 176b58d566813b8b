# Y2: beside many dead primaries, each connection after a pause took seconds

**Found by** a test of this release's fixes, before the release.

**How it showed.** With 64 primaries on dead hosts, a backup's connection took 1.8 s. With 200, half did not open.

**Cause.** [L8](L8-backup-after-recovery.md)'s fix put them all back in the draw, and found them silent again ten at a time.

**Fix.** They stay out, are all asked at once, and the connection waits 200 ms at most.

**Test.** `after_a_pause_a_backups_connection_waits_only_once_for_all_dead_hosts`.

**Cost.** A verdict may be used up to 400 ms after its lease.
