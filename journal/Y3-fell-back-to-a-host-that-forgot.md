# Y3: a guest that falls back to a host which has lost its state stays dark (open)

**How it showed.** On real processes, a move's destination crashed and the guest resumed on its source, whose agent then lost its run folder. The guest was still dark when the run ended, 29 s later.

**Cause.** [O3](O3-destination-crashes.md)'s fix is for a host that knows that it is frozen. This one does not, while gateways and peers still follow the move. Only the new host would tell it.

**Fix.** None was built. The host could report its guest whenever it may have forgotten a freeze, but that would call off healthy moves too. Gateways could tell it of the move, but a stolen one could
then freeze VMs. `status` names the move after three minutes, and deleting the prepared binding ends it.

**Test.** `an_old_host_that_has_lost_its_state_says_that_the_guest_is_back`, which is expected to fail.

**Cost.** None.
