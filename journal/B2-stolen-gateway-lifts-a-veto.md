# B2: a stolen gateway could talk another out of a restore that a host had proved

**How it showed.** In a test of [W32](W32-thief-hides-a-restore.md)'s fix. A cut-off gateway, whose fleet was from a relay of 0.1.0, had stopped on a host's proof. Another reported a far revision for the same config, and it served again.

**Cause.** [W10](W10-release-not-yet-announced.md)'s fix believes a level gateway about revisions that changed nothing, and did so across epochs.

**Fix.** That revision must be of the config's own epoch. Within it a stolen gateway is still believed, until a relay of this release sends the fleet.

**Test.** `a_stolen_gateway_does_not_talk_another_out_of_a_proved_restore` failed before.

**Cost.** None.
