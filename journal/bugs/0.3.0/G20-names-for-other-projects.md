# G20. The resolver answered for other projects' addresses

- **Found by** an outside test of guests' services.
- **Seen:** A public address got a made-up name in place of the operator's.
- **Cause:** Hosts did not know whose a port was.
- **Fix:** A name is made up only for the asker's project, and for the owner's private addresses on a shared network.
- **Test:** `names::no_name_is_made_up_for_another_projects_address`.
- **Cost:** none that was measured.
