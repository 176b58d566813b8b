# E14. A credential for single networks listed them all

- **Found by:** an outside test of the connectors, as a lead.
- **How it showed:** an access rule for `GET /v2.0/networks/*` allowed `/v2.0/networks/.json`, which was the list.
- **Cause:** the rule took `.json` for an id, and the route for a format.
- **Fix:** a format must follow a name. By itself it is an id.
- **Test:** `a_format_in_place_of_an_id_lists_nothing`.
- **Cost:** None.
