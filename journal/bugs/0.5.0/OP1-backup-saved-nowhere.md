# OP1, XD2, XD8. With containers, a backup said "Saved" and was nowhere

- **Found by** an outside test of the operator's tools.
- **Seen:** `meshgate backup /var/backups/today.backup` exited with 0, and no file existed. The import did not get `OS_TOKEN`.
- **Cause:** the script ran a writable container, which ended with the command.
- **Fix:** the container is read-only, so that holds for `enrol`, `capture` and every other command too. The error says what to do. Its `/dev/shm` is the machine's, and the current folder is no longer at `/mnt`, which an operator could name. `OS_*` is passed on, with the file of `OS_CACERT`. `meshgate-container remove` deletes the proxies' keys, and `start` brings `web` back.
- **Test:** the cases `command_in_a_container:backup` and `command_in_a_container:token`, on the stand-in for Docker. No real engine has run it.
