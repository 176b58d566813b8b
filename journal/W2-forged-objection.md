# W2: one datagram from someone without a key kept a rebooted agent dark (partly open)

**How it showed.** With no control plane, someone who had read one question to a witness sent an objection. The host or gateway carried nothing until a relay was back,
although the witness itself answered that all was well.

**Cause.** An objection is in the clear, since the two share no key any more, and it was never taken back.

**Fix.** It is noted under the witness that was asked, and counts only until that one answers under a key.

**What is left.** A forgery in the name of a witness that is dead. Ignoring objections would let a day-old disk pass ([R2](R2-old-gateway-disks.md)), which is worse.
A fix needs a signature, such as the relays' over the number of the fleet's key. That was not built.

**Test.** `a_forged_objection_ends_with_the_witnesss_own_answer`. `nobody_without_a_key_can_object_in_the_name_of_a_dead_host` is expected to fail.

**Cost.** None.
