# B90: the check for C60 ended transfers with large windows (partly open)

**How it showed.** In tests against the fix of [C60](C60-socket-connected-on-an-island.md). An unfenced stay has a move to a former host pending, and its guest never leaves.
Three kinds of honest segment were dropped, every repeat too, and still after the rollback:

1. A retransmission from over 16 MiB back.
2. An acknowledgement that leaps by over 1 MiB after the peer's FIN has overtaken data, or that lags over 16 MiB behind a FIN which the flow has taken.
3. An acknowledgement that leaps by over 16 MiB, because a lost segment has come again.

**Cause.** The check knew only two fixed distances, and a dropped segment corrects no number.

**Fix.** Up to 64 MiB are allowed where the flow has seen that window itself: behind what the VM has sent, if the acknowledgement is exact, and before the peer's FIN.

**Still open.** The third. That segment looks like one of a guest that has repeated its first number. A wider limit would mistranslate more of those, which is worse.
A connection also ends if a loss puts both numbers over 1 MiB off at once, and a reset without ACK is dropped if it lags by over 1 MiB or a FIN is pending.
[B172](B172-window-that-the-server-has-shown.md) let all three pass, and was undone for that reason. `so_does_one_whose_acknowledgement_leaps`, `so_does_a_connection_with_a_loss_each_way`
and `a_reset_without_acknowledgement_reaches_the_server` are expected to fail.

**Test.** `an_upload_with_a_large_window_outlasts_a_move_back` and `so_does_a_download_whose_fin_overtakes_data` failed before.

**Cost.** While a flow's FIN is pending, another connection's acknowledgement fits if it falls in the data before that. It had to be within 1 MiB. No format changes.

**Attacked** with segments just outside each window, and with a far number of the guest's beside a pending FIN. The last got through: [B176](B176-any-number-beside-a-fin.md).
