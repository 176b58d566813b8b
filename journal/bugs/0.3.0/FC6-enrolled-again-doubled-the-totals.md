# FC6. A host of 0.3.0 that was enrolled again doubled the totals

- **Found by** an outside test of the fix for [DF9](DF9-totals-of-an-old-host-fall.md).
- **Seen:** a member's host was retired by force and enrolled again without a reboot, and 30 connections became 60.
- **Cause:** a regression. Its unnamed meter went by its id, which was new.
- **Fix:** it goes by the host's name.
- **Test:** the case FC6.
- **Left:** such a host that is enrolled under another name, without a reboot, is still counted twice.
