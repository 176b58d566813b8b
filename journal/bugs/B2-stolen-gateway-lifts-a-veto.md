# B2: a stolen gateway could talk another out of a restore that a host had proved (partly open)

**How it showed.** In a test of [W32](W32-thief-hides-a-restore.md)'s fix. A cut-off gateway, whose fleet was from a relay of 0.1.0, had stopped on a host's proof. Another reported a far revision for the same config, and it served again.

**Cause.** [W10](W10-release-not-yet-announced.md)'s fix believes a level gateway about revisions that changed nothing, and did so across epochs.

**Fix.** That revision must be of the config's own epoch.

**Test.** `a_stolen_gateway_does_not_talk_another_out_of_a_proved_restore` failed before.

**Within one epoch** the thief could still make a gateway on an old disk of 0.1.0 serve an address that had been released. Now a gateway that is ahead of it has the last word, also once it has died.
`nor_out_of_a_release_that_a_third_gateway_holds` failed before.

**Cost.** An intact disk of 0.1.0 waits for a relay if it has heard a gateway that is ahead and has restarted since, even if a third is level with it.

**Still open.** No gateway that is ahead answers. An honest one sends the very same report to an intact disk, which must then serve (promise 5), and nothing signs what a revision held.
Demanding two gateways' word would bring W10 back for every fleet of two. `nor_out_of_a_release_if_no_gateway_that_is_ahead_answers` is expected to fail.

**Attacked.** In a unit test, a thief that had lied to the gateway that is ahead still lifted the veto: see [B201](B201-thief-speaks-through-an-honest-gateway.md).
