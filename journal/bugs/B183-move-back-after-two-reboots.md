# B183: a prepared move back to a former host ends TCP if both hosts have rebooted (open)

**How it showed.** Simulator seed 1000043095143. It is what [B182](B182-both-hosts-of-a-move-reboot.md) leaves.
In seed 5000070002137 the guest never moved: the port was unbound with the move still prepared, and bound to the old host again.

**Cause.** A former host may have served the guest under its earlier binding, so it is not enough that the prepared one has sent nothing. The proof by clocks needs the time of the preparation, which the old host has forgotten.
A gateway that has rebooted too can prove nothing either.

**Fix.** None was built. The clocks might show that the old host met the guest after the new one's last packet. That would be a new rule, which the model cannot check, and a mistake in it is a second translation.

**Test.** `a_move_back_keeps_tcp_although_both_hosts_have_rebooted_since_it_was_prepared` is expected to fail.

**Cost.** None.

**Attacked.** B271 and B272 widen it: a port from before a restore counts as having been on every host, and then the new host's reboot is enough if the clocks prove nothing.
