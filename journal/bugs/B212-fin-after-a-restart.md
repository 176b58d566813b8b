# B212: after a restart, any number passed beside a pending FIN again

**How it showed.** [B176](B176-any-number-beside-a-fin.md) had left it open: the guest's number is gone after a restart or a move.

**Cause.** Without the number, the check let the segment pass. Dropping seemed to end each such download.

**Fix.** It is dropped. The server repeats the data that is missing before its FIN, and its acknowledgement then stands for the guest's number.

**Test.** `nor_does_such_a_fin_after_a_restart` was expected to fail, and passes. It also shows that the download goes on.

**Cost.** Beside such a FIN, a restart and a move back, the guest waits for the server's next segment. If the FIN was forged and the server stays silent, the connection ends. No format changes.

**Attacked** with five ways to close, a restart before each segment, and a move back that is pending or given up. Each segment that was dropped passed once the server had repeated its last.
The cost also falls on segments that an old host passes on within 3 s of the flow's last change, as it does for a filter whose host lags.
