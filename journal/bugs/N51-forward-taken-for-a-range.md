# N51: a gateway that restarted after a restore asked for forwarded ports as a NAT range

**How it showed.** A VM had UDP ports 1024 to 1087 of a floating IP that the backup lacks. A gateway restarted just after the restore, and asked the store to give them back
as a range. That would make the address a further one of the VM's router, so that the floating IP could not be made again.

**Cause.** Since [N26](N26-backup-has-the-ports.md)'s last fix a gateway goes on from its `restore.note`, which did not say which ports were ranges. It guessed that, and their router.

**Fix.** The note names each range's router. The guesses are gone.

**Test.** `after_a_restart_it_does_not_take_forwarded_ports_for_a_range` failed before.

**Cost.** None beyond [N50](N50-forwarded-port-after-a-restart.md)'s field.

**Attacked.** A restarted gateway also asked for a range that had been given up before the restore, which would have brought its address back. The note now lists what was held: `after_a_restart_it_does_not_speak_for_a_range_that_was_given_up_*`.
