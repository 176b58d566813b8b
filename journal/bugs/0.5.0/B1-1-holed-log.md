# B1-1. A bad block in a log lost confirmed writes

- **Found by** an outside test of the fix for [LD3](LD3-interim-copy-lacks-a-write.md).
- **Seen:** one member lagged, one had a block of zeros in its log, and the third was given up, on a true word. A deleted rule came back. Release 0.5.0 had that too, by `give-up`.
- **Cause:** a log ends at its first bad frame, and such a log was reported as whole.
- **Fix:** a member reads from its database how far it has applied. A log that ends before that does not count towards the majority that may go on without a member.
- **Test:** `nobody_is_given_up_beside_a_log_with_a_bad_block`.
- **Left:** damage only to writes that the database has yet to save, which is those of the last 0.1 s, looks like a torn write.
- **Also weighed:** looking for whole frames after the hole. A power cut in the middle of a write can leave those too, on every member at once.
