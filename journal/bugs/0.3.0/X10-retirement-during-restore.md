# X10. A restore enrolled a gateway that was retired while it waited

- **Found by:** an outside test of the leads of other tests.
- **How it showed:** the API stayed shut, waiting for that gateway.
- **Cause:** that of [O4](O4-join-during-restore.md).
- **Fix:** O4's. An open store also refuses a file that lists a retired agent, unless `--retire` is given.
- **Test:** O4's, and `an_open_store_refuses_a_fleet_file_from_before_a_retirement`.
- **Cost:** none.
