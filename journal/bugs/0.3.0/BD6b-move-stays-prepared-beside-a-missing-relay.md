# BD6b. Binding to the old host does not call a move off beside a missing relay (open)

- **Found by** review of the manual's caveat. It is what [CD1](CD1-a-move-was-called-off-beside-an-unheard-relay.md) left of [BD6](BD6-a-move-stays-prepared-beside-a-dead-relay.md).
- **Seen:** a move's new host and one relay are dead, and the guest is off. A PUT of the old host gets 200, and the move stays prepared.
- **A failed attempt** is BD6's fix, 542c7c38, which called such a move off. That cut off a guest which had moved.
- **Proof:** take two histories. In one, the new host and the relay have died. In the other, the guest has moved, and its host has left for that relay, which this server does not reach.
  The server, the store and the old host then have the same bytes. Nova repeats that same PUT in both, and in the second a call-off takes a running guest's network. So it must not be made in either.
  Deleting the binding says which is meant, and works.
- **Test:** `a_move_to_a_dead_host_is_called_off_beside_a_dead_relay_although_the_guest_is_off` is expected to fail.
