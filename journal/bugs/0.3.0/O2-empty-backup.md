# O2. A backup of a wiped store replaced the good one

- **Found by:** an outside test of the operator's tools.
- **How it showed:** `meshgate backup` saved 0 records with exit 0, and `restore` took that file.
- **Cause:** it read the store without asking whether that was empty or closed.
- **Fix:** it refuses both before it touches the file, and `restore` refuses a backup without tenants.
- **Test:** `a_wiped_store_is_not_backed_up_over_the_last_backup`.
- **Cost:** a closed store cannot be backed up until `new-epoch` has opened it.
