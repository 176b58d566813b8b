# B176: beside a pending FIN, the check for C60 looked at one number only

**How it showed.** In a test against [B90](B90-large-windows-beside-a-move-back.md)'s fix. The server's FIN has overtaken lost data when the guest leaves for a host that has missed the move.
A segment of the socket's next connection took the old translation whatever its own number was, if its acknowledgement fell in the missing data. That is once in 2,000 times, and since B90 up to once in 64.

**Cause.** The end of a pending FIN takes the place of the VM's number in the flow's record.

**Fix.** The agent keeps that number in memory, and the segment must be within 16 MiB of it. That is 128 times as rare.

**Test.** `nor_does_a_fin_that_has_overtaken_data` failed before.

**Cost.** Beside such a FIN and such a move, a repeat from over 16 MiB back passes only if it begins at the server's last acknowledgement. No format changes.

**Attacked** with a crowd of such flows and with a restart. Each took the number away, and the segment passed again: [B211](B211-crowded-out-numbers.md) and [B212](B212-fin-after-a-restart.md).
