# T4: a restore let a stolen host back in (partly open)

**How it showed.** One that was enrolled after the backup got its key back, and could not be retired. One whose name had been retired before kept a valid certificate after its next retirement.

**Cause.** A restore wound back the fleet's registry, its keyring and the counts of retirements.

**Fix.** A restore keeps the live fleet and keyrings (`model/restore.rs`), guards its switch on the fleet's version, and makes a rotation due. A count of retirements has the epoch in its high bits, so a retirement revokes every earlier epoch's certificates. For a wiped store, agents hand back sealed receipts, as in [T7](T7-restore-winds-back-keys.md); unsealed, a thief could have retired anyone. [O21](O21-receipts-given-up.md) and [O22](O22-forgotten-thief.md) were holes in that.
API servers keep the fleet's last receipt too, through a restart in their `--dir`, and hand it back a second after they have opened. Until then a relay that has restarted serves the host.
One that has not keeps the earlier retirements, refuses the host, and hands the receipt back too. It used to do so only for the agents that it was serving.

**No fix is possible** once those are lost: a wiped store that no knowing agent has reached is the same, byte for byte, whether or not the host was retired. It must serve the host in one case, so it does in both. The same holds for a backup without an escrow key, and beyond 256 retirements.

**Test.** `keys_in_use_and_retirements_outlast_a_restore_and_a_rotation_follows`, `a_retirement_just_before_the_switch_is_kept`, `a_retirement_revokes_a_certificate_that_counts_one_which_the_store_never_learnt_of_again`, `a_restore_starts_one_rotation_of_every_key`, `a_server_with_a_disk_hands_a_retirement_back_although_no_agent_calls`, `a_server_keeps_a_retirement_until_a_restored_store_has_taken_it_back`, `a_relay_that_lives_on_shuts_a_retired_agent_out_and_hands_that_back_although_no_other_calls`, and `linux/restores.rs`. Expected to fail: `a_wiped_store_knows_of_a_retirement_before_any_agent_has_called`.

**Cost.** A restore no longer takes back an enrolment or a retirement that was a mistake. Enrolling a retired name changes the fleet's keyring, which every agent is sent.
