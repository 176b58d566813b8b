# E1. The import tells Nova to unplug running VMs

- **Found by:** an outside test of the import and the connectors.
- **How it showed:** `--undo` sent `network-vif-deleted` for every port.
- **Cause:** Every write saved its events.
- **Fix:** An import's saves none.
- **Test:** `an_import_that_deletes_a_port_does_not_have_nova_unplug_it`.
- **Cost:** None.
