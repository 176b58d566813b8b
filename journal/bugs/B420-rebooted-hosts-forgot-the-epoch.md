# B420: hosts forgot a missed epoch when they rebooted

**How it showed.** In a test of what [B320](B320-hosts-forgot-the-missed-epoch.md) left open. Every host reboots after the second restore.
The gateway that had skipped an epoch then led an address to its old tenant (promise 2).

**Cause.** A host kept the signature of its last earlier epoch only in its runtime folder.

**Fix.** It also writes it to `epoch.note` on the config disk, with a checksum, and reads that if it has no `witnesses.note`. The gateway checks the signature, so an old copy only knows less.

**Test.** `a_host_that_loses_its_runtime_folder_keeps_the_earlier_epoch` fails without the file. `hosts_that_have_all_rebooted_still_name_the_epoch` now gives each host back what it writes there, and passes.
Its old form gave them nothing, and stays as `hosts_that_have_all_lost_their_disks_still_name_the_epoch`.

**Attacked.** By someone else, with real processes on ext4. The note outlasted a power cut 1.5 s after each of two restores.
A host then rebooted once with each of an intact, full, read-only, frozen, old and empty disk, a note of random bytes and one whose read never ends, both with and without a relay.
It always started, and its guest's first answer came within 0.15 s of when it did before the fix. Without a relay, neither build forwarded on the old or the empty disk.
Two gateways skipped an epoch in which no API server ran, and every host that had it rebooted after the next restore. The gateways stayed out of service, and with the notes deleted they called themselves healthy.
That control led no reply to the other tenant, for a reason that was not found, so only `/healthz` shows the difference. That no gateway waits needlessly was checked only by the tests in one process.
It found [B440](B440-host-off-during-the-second-restore.md).

**Cost.** A new file, which an older release ignores, and one more thread on a host that has seen a restore. A start may wait 100 ms more for a stalled disk, and then does without the note.
A note from another store can hide this one's epochs, so empty the config folder too when a host changes stores.
