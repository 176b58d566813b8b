# CD1. A move that had happened was called off beside a relay that nobody heard

- **Found by** an outside test of [the fix for BD6](BD6-a-move-stays-prepared-beside-a-dead-relay.md).
- **Seen:** the only running server missed the only relay that the new host reached. A PUT that repeated the old binding cut the guest off.
- **Cause:** a regression. That no server hears a relay does not show that it is dead.
- **Fix:** beside a missing relay, a move is called off only while the old host still has the guest's device.
- **Test:** `a_move_that_has_happened_is_not_called_off_beside_a_relay_that_nobody_hears`, and the case CD1.
