# N26: a restore ends connections whose ports the backup gives to another VM (open)

**How it showed.** What [F1](F1-restore-regrants-ranges.md) leaves. The packets are dropped.

**Cause.** The store gives back only what is free. A host that was cut off can claim ports wrongly, so its word takes none from a VM.

**Fix.** None was tried. The gateways' notes show whose claim is right, but the store never sees them.

**Test.** Expected to fail: `a_vm_keeps_the_ports_that_it_uses_although_the_backup_gives_them_to_another`.

**Cost.** None.
