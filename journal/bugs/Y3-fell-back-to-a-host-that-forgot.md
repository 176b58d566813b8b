# Y3: a guest that fell back to a host which had lost its state stayed dark

**How it showed.** On real processes, a move's destination crashed and the guest resumed on its source, whose agent then lost its run folder. The guest was still dark when the run ended, 29 s later.

**Cause.** [O3](O3-destination-crashes.md)'s fix is for a host that knows that it is frozen. This one does not, while gateways and peers still follow the move. Only the new host would tell it.

**Fix.** A host that may have forgotten a freeze probes its device, and reports its guest with the move's rollback generation. That alone would call off healthy moves, so an API server acts on it only if
the new host is gone, or lists no device for the port. One that still has the guest's device freezes the old host again by itself. Having gateways tell of the move was rejected: a stolen one could then freeze VMs.

**Test.** `an_old_host_that_has_lost_its_state_says_that_the_guest_is_back`, `it_asks_a_silent_guest_and_takes_its_word_back_if_the_move_then_happens`,
`an_old_host_that_has_forgotten_a_move_ends_it_only_if_the_new_one_has_no_device`.

**Cost.** The guest is dark for some seconds, and for as long as the store is down. This fix caused [A43](A43-healthy-move-called-off.md) and [A44](A44-plug-after-a-call-off.md).
