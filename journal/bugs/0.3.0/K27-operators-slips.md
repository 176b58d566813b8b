# K27. Only a "never" kept an operator from retiring a running gateway

- **Found by:** the project's documents.
- **How it showed:** it was not played. Such a gateway could deliver a public address to its former tenant.
- **Cause:** nothing checked.
- **Fix:** `retire` refuses a connected gateway without `--force`. It waits up to 3 s for one that has just been stopped.
- **Test:** `a_gateway_that_is_connected_is_retired_only_by_force_or_once_it_has_left`.
- **Cost:** none.

No program can see a gateway that is cut off, or one that the fleet file of a wiped store leaves out. A restore during an upgrade is not refused, since it may be the only way back. `init` on a wiped cloud was not looked at.
