# A10. A log shows a group that does not exist (also W10)

- **Found by:** an outside test of the API, and one of writes.
- **How it showed:** A guest's `resource_id` read back as another id.
- **Cause:** It showed the id of the group's copy.
- **Fix:** It shows the original's. The test of random requests reads every id that is shown.
- **Test:** `a_log_of_a_guests_port_shows_the_guests_own_group`.
- **Cost:** None.
