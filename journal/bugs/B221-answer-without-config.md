# B221: a gateway that had lost its config counted as a witness that no epoch was missed

**How it showed.** In an attack on [B164](B164-majority-switched-off.md). The third gateway is not dead at the second restore, but comes back with an empty disk.
With real processes, 1,408 replies for one tenant reached another (promise 2).

**Cause.** Disks counted once every enrolled gateway had answered, whatever it knew.

**Fix.** Only the answer of one that had config before the restore counts.

**Test.** `nor_does_the_answer_of_a_gateway_that_has_lost_its_config` and the episode `gateways_away_for_an_epoch` with seed 7 failed before.

**Attacked.** Seed 7's way was played again with real processes, and nothing leaked. Outside a restore, a gateway with an empty disk held nobody up, nor at the next power cut.

**Cost.** If all gateways are off during a restore, and one has lost its disk or is new, all wait for the hold-down. No format changes.
