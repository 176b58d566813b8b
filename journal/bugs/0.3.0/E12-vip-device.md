# E12. An imported VIP's port names its load balancer by another id

- **Found by:** an outside test of the import and the connectors.
- **How it showed:** `ports?device_id=lb-ID` found nothing.
- **Cause:** The id was asked for before the balancer was put.
- **Fix:** The kept id is used, and upkeep renames the ports of earlier imports.
- **Test:** `a_vips_port_names_its_balancer_by_the_id_that_was_kept`.
- **Cost:** None.
