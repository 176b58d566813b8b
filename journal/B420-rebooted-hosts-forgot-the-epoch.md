# B420: hosts forgot a missed epoch when they rebooted

**How it showed.** In a test of what [B320](B320-hosts-forgot-the-missed-epoch.md) left open. Every host reboots after the second restore.
The gateway that had skipped an epoch then led an address to its old tenant (promise 2).

**Cause.** A host kept the signature of its last earlier epoch only in its runtime folder.

**Fix.** It also writes it to `epoch.note` on the config disk, with a checksum, and reads that if it has no `witnesses.note`. The gateway checks the signature, so an old copy only knows less.

**Test.** `a_host_that_loses_its_runtime_folder_keeps_the_earlier_epoch` fails without the file. `hosts_that_have_all_rebooted_still_name_the_epoch` now gives each host back what it writes there, and passes.
Its old form gave them nothing, and stays as `hosts_that_have_all_lost_their_disks_still_name_the_epoch`.

**Attacked.** Only by its author, in one process: see B380.

**Cost.** A new file, which an older release ignores, and one more thread on a host that has seen a restore. A start may wait 100 ms more for a stalled disk, and then does without the note.
A note from another store can hide this one's epochs, so empty the config folder too when a host changes stores.
