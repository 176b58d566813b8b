# B172: the check for C60 ended connections after a loss each way, and dropped resets (undone)

**How it showed.** [B90](B90-large-windows-beside-a-move-back.md) had named both by reading, and tests showed them. Beside a move back, a repeat from over 1 MiB behind was dropped if it also acknowledged over 1 MiB.
So was a reset without ACK that lagged as far, or that met a pending FIN.

**Cause.** A flow's record has no room for the peer's last acknowledgement, nor for how far the peer has sent.

**Tried.** The agent kept both in memory. A segment passed if it began exactly at that acknowledgement or at the VM's own number, and acknowledged only what the peer had sent.
A guest that repeated its own number was then caught 50 times in 51 at worst, and no longer 127 in 128.

**Attacked** with such a guest, which got a wrong translation: [B210](B210-window-that-mistranslated.md). The rule is undone, and these cases are open as part of B90.

**Tests.** `so_does_a_connection_with_a_loss_each_way` and `a_reset_without_acknowledgement_reaches_the_server` are expected to fail.
