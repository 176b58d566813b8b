# O4. A host that joined while a restore waited was retired

- **Found by:** an outside test of the operator's tools.
- **How it showed:** `restore --replace --fleet` retired it without `--retire`.
- **Cause:** the file was checked at the start, and applied up to a minute later.
- **Fix:** `Terms` keeps who was enrolled at the check, and the switch fails if that has changed. `new-epoch` closes the store only if the fleet is as it checked it.
- **Test:** `a_fleet_file_undoes_no_join_and_no_retirement_that_comes_while_the_restore_waits`.
- **Cost:** the operator runs the command again.
