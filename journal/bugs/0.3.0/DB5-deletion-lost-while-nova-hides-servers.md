# DB5. A port's deletion was thrown away while Nova hid its server

- **Found by** an outside test with a real Nova.
- **Seen:** the account lacked `admin` for a while, so Nova answered each event with 404. A running server's second port was deleted, and its NIC stayed in the VM for good.
- **Cause:** a 404 made an event obsolete unless its own port was plugged, and a deleted one never is.
- **Fix:** a saved event is repeated while any port of its server in that tenant is plugged.
- **Test:** `a_404_makes_no_deletion_obsolete_while_its_server_runs`, and the case DB5.

## A server with no other plugged port

Nova's 404 has the same bytes as for a server that is deleted, and the hosts no longer report that port.

- **Fix:** after a saved event's 404, the API server lists Nova's aggregates with the same token. Only an admin may, so a refusal means that servers are hidden. The event is then repeated, as it is if that request fails.
- **Test:** `a_404_makes_no_deletion_obsolete_while_nova_hides_servers_from_the_account`. It replaces the writer's expected failure, which had no Nova to ask. It was not tried with a real Nova.
- **Cost:** one more request after most deletions of a server. If Nova's policy keeps the aggregates from that account, such events are repeated for an hour, and raise the alert.

| option | why not |
|---|---|
| Repeat every such event | An alert for an hour after each ordinary deletion. |
| Read the account's roles at its login | A fixed token has no login, and a role can go later. |
| List all projects' servers | That waits for a dead cell. |
