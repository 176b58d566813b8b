# B173: a guest that started after its move back was prepared got a second translation

**How it showed.** It was a variant of [C42](C42-host-that-missed-the-move.md) without a test. The move to a former host is prepared first, and the guest then starts on A. It runs on the host that has missed the move, and falls back before any rollback.
Its UDP got a second translation, and so did TCP whose numbers repeated those of a flow from before the boot.

**Cause.** Only a stay that had its guest when the move was prepared was doubted. A later one may follow a power cut, in which nobody can end the move (promise 5).

**Fix.** A later stay is doubted too, once a relay has confirmed the config since its device came. That was no outage.

**Still open,** as part of C42: A has heard no relay since then. `not_even_if_its_host_has_heard_no_relay_since` is expected to fail.

**Test.** `nor_does_a_guest_that_started_after_the_move_was_prepared` failed before. `a_guest_that_starts_during_a_move_back_beside_one_dead_machine_opens_flows` guards the cost.

**Cost.** C42's now also falls on such a guest: it has no UDP through NAT while both the former host and a gateway are silent. No format changes.

**Attacked** with restarts, an empty disk and a reboot at five points of that history, with and without a relay. Two got through: [B213](B213-restart-before-a-relay.md) and [B215](B215-lost-records-in-a-move-back.md).
