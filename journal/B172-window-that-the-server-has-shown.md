# B172: the check for C60 ended connections after a loss each way, and dropped resets

**How it showed.** [B90](B90-large-windows-beside-a-move-back.md) had named both by reading, and tests showed them. Beside a move back, a repeat from over 1 MiB behind was dropped if it also acknowledged over 1 MiB.
So was a reset without ACK that lagged as far, or that met a pending FIN.

**Cause.** A flow's record has no room for the peer's last acknowledgement, nor for how far the peer has sent.

**Fix.** The agent keeps both in memory, for flows where they are over 1 MiB from the record's numbers or a FIN is pending. A segment passes if it begins exactly at that acknowledgement or at the VM's own number,
and acknowledges only what the peer has sent. TCP sends one sooner or later. That also mends B90's leap, unless those numbers are missing.
Allowing 16 MiB for both numbers was weighed. It would mistranslate eight times as many connections.

**Test.** `so_does_a_connection_with_a_loss_each_way`, `a_reset_without_acknowledgement_reaches_the_server` and `so_does_one_whose_acknowledgement_leaps` failed before.
`a_window_that_the_server_has_shown_admits_nothing_else` guards the other side.

**Cost.** A few comparisons for each TCP segment through NAT, and a lookup for each flow that is removed. Up to 4,096 flows have an entry, and one more takes another's place.
Random numbers fit the new rule at most once in 2^37 times. A guest that repeats its own number exactly, and leaves while up to 64 MiB are unacknowledged, is caught 50 times in 51 at worst, and no longer 127 in 128. No format changes.
