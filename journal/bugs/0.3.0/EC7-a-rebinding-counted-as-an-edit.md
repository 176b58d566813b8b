# EC7. An import took a host's replacement for a client's edit

- **Found by** an outside test of the operator's tools.
- **Seen:** an imported port's host was retired with `--force`, and joined again. The next import left that project alone, "because of edits in Meshgate".
- **Cause:** upkeep binds such a port to the new machine. That raised its `revision_number`, which is how an import sees edits, although the port read as before.
- **Fix:** a binding's host id and generation no longer count for the revision. Its host's name does.
- **Test:** `a_retired_hosts_ports_are_stranded_until_a_host_of_its_name_connects`, and the case EC7.
- **Left:** a revision that has risen already cannot be told from an edit, so that project needs `--overwrite` once.
