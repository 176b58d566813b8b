# W11. A replayed `add_subports` is `{}`

- **Found by:** an outside test of writes.
- **How it showed:** With eleven subports the retry had no body. An id in capitals gave only the `id`.
- **Cause:** Only wrapped bodies were known, and the path was searched as text.
- **Fix:** An unwrapped resource is saved by its id too, and the path's segments are parsed.
- **Test:** `a_replay_shows_an_unwrapped_trunk_and_a_port_whose_id_was_in_capitals`.
- **Cost:** None.
