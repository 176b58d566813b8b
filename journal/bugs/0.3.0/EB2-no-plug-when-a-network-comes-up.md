# EB2. Nova got no plug when a network came up

- **Found by** an outside test of the clients.
- **Seen:** a running VM's network was set down and up. Its port turned `ACTIVE` again, and Nova got no event.
- **Cause:** since [R15](R15-active-on-a-network-that-is-down.md) a port's status follows its network, but its plug did not.
- **Fix:** a network that comes up, or is no longer withheld, plugs its running ports again. Its going down unplugs none, since a VM must still be able to start there.
- **Test:** `a_network_that_comes_up_plugs_its_running_ports_again`, and the case EB2.
