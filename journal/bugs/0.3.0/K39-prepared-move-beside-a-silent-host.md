# K39: a prepared move whose old host is silent cuts the guest off (open)

**Found by** a reading of the documents. **No fix was attempted,** and there is no proof that none is possible.

Until the activation, the old host is the arbiter. Only a frozen table notices a fall back, so the model's clause `active-only` forbids NAT without it.
Private traffic might pass sooner. But peers would then follow the new host, and a guest that fell back to the unfrozen old one would be cut off instead.

`a_guest_whose_old_host_dies_in_a_prepared_move_is_served_before_the_activation` is expected to fail.
