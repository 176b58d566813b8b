# F11: later fragments gave up while their first still waited

**How it showed.** `fragments_of_two_guests_behind_one_address_are_never_joined` failed once on a busy machine. The sender's host had counted two `orphan_fragment` and nothing else.

**Cause.** A VM's first fragment may wait up to 1.4 s for the gateways' reports or for the proof of a boot. The others waited only 200 ms for it, so the first left alone.
That gives exactly those counters. The failure itself did not recur, so another cause is not ruled out, and that test now prints how long its sending took.

**Fix.** While any packet of the port waits for one of these, or for a move, a later fragment waits with it.

**Test.** `later_fragments_wait_for_as_long_as_their_first`.

**Cost.** A true orphan may be held for as long, within the same limits.
