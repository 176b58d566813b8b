# DB5. A port's deletion was thrown away while Nova hid its server (partly open)

- **Found by** an outside test with a real Nova.
- **Seen:** the account lacked `admin` for a while, so Nova answered each event with 404. A running server's second port was deleted, and its NIC stayed in the VM for good.
- **Cause:** a 404 made an event obsolete unless its own port was plugged, and a deleted one never is.
- **Fix:** a saved event is repeated while any port of its server in that tenant is plugged.
- **Test:** `a_404_makes_no_deletion_obsolete_while_its_server_runs`, and the case DB5.

## A server with no other plugged port (open)

Nova's 404 has the same bytes as for a server that is deleted, and the hosts no longer report that port. Repeating every such event would raise an alert for an hour after ordinary deletions.
Asking Keystone for the account's roles, or Nova for another project's server, could tell the two apart. Neither was attempted.
`a_404_makes_no_deletion_of_a_running_servers_only_port_obsolete` is expected to fail.
