# B176: beside a pending FIN, the check for C60 looked at one number only

**How it showed.** In a test against [B90](B90-large-windows-beside-a-move-back.md)'s fix. The server's FIN has overtaken lost data when the guest leaves for a host that has missed the move.
A segment of the socket's next connection took the old translation whatever its own number was, if its acknowledgement fell in the missing data. That is once in 2,000 times, and since B90 up to once in 64.

**Cause.** The end of a pending FIN takes the place of the VM's number in the flow's record.

**Fix.** The agent keeps that number in memory, beside those of [B172](B172-window-that-the-server-has-shown.md), and the segment must be within 16 MiB of it. That is 128 times as rare.

**Still open,** as part of C60: the number is gone after a restart or a move, or if 4,096 other flows crowd it out. Dropping every segment then would end each such download.
`nor_does_such_a_fin_after_a_restart` is expected to fail.

**Test.** `nor_does_a_fin_that_has_overtaken_data` failed before.

**Cost.** Beside such a FIN and such a move, a repeat from over 16 MiB back passes only if it begins at the server's last acknowledgement. No format changes.
