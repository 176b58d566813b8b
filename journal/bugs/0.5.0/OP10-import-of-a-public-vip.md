# OP10, KN90. The import refused a public VIP, and did not leave a server that hung later

- **Found by** an outside test of the operator's tools.
- **Seen:** such a project was held back, with advice that no operator could follow. A server that hung while Neutron was read failed the run.
- **Cause:** the import sent the VIP's port, which the API refuses on an external network. One attempt could take all of its patience.
- **Fix:** that load balancer asks for its subnet and its address. While the import waits for an answer it asks that server for its status, and goes on to the next if none comes.
- **Test:** the cases OP10 and KN90.

The first version left the hidden floating IP behind at `--undo`, because an imported load balancer owned its port only by the port's name.
