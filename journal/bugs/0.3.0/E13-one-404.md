# E13. One 404 makes a second import delete all trunks

- **Found by:** an outside test of the import and the connectors.
- **How it showed:** The run exited with 0, and 0 of 3 trunks were left.
- **Cause:** A 404 counted as an empty list.
- **Fix:** It does only if Neutron does not name that extension, and nothing of that kind was imported before. The extensions alone are not enough: a server without the plugin may answer both requests.
- **Test:** `a_list_that_neutron_fails_to_give_is_not_taken_for_an_empty_one`.
- **Cost:** After a plugin is really removed from Neutron, the projects that used it need `--undo` first.
