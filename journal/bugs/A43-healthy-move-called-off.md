# A43: an old host that lost its state ended a healthy move

**How it showed.** Nova had prepared a move, and had yet to make the new TAP. The old host's agent lost its state, and the move was called off. Nova then waited in vain for the new host's plug.

**Cause.** [Y3](Y3-fell-back-to-a-host-that-forgot.md)'s fix took a new host without a device for one that had lost the guest.

**Fix.** A server that saw the move prepared, and the new host connected and without a device ever since, ignores the old host's doubt for up to 300 s, which is Nova's own wait.
Any other server still calls the move off, and Nova then aborts it with the guest unharmed.

**Test.** `an_old_host_that_loses_its_state_does_not_end_a_move_that_has_yet_to_begin`.

**Cost.** If every server misses the new device's whole life, a guest that fell back to a host without its state is dark for up to those 300 s.
