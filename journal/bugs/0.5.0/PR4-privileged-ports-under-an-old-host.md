# Under 0.4.0, any user's calls left from privileged ports

- **Found by** an outside check of the promises of 0.5.0.
- **Seen:** a VM had once called from port 700, and then ran on a host of 0.4.0, in an upgrade or after a rollback. Of 1,200 calls from ordinary ports, 8 to 16 left from 1016 to 1023. So any user in it could pass for root at an NFS server. `check-rollback` listed nothing.
- **Cause:** a range of reserved ports is an active `NatRange` like any other, and was granted on any format. A host of 0.4.0 takes ports from every active range.
- **Fix:** no such range is active while a process of format 4 is enrolled. `Holder::provide_reserved` grants none, and `Holder::follow_format` rests those that exist. A resting range keeps its connections, and every release leaves it alone.
  The API servers search all tenants for them whenever the format changes, so a store of 0.5.0 and a rollback are both mended. A socket on an ordinary port also no longer keeps a reserved port that an old host gave it.
- **The rollback:** the mending takes about a second, in which a host that was rolled back first would misuse the ports. So `check-rollback 0.4.0` lists each port with such a range. The operator rolls back one gateway first, which has no VM and lowers the format.
- **Tests:** `no_reserved_port_is_in_use_while_an_agent_of_format_four_is_enrolled`, and the case `reserved_ports_on_an_old_host`.
- **Cost:** until the last process of 0.4.0 has gone, calls from reserved ports leave from ordinary ones, as they did under 0.4.0. A VM's first such call waits for 0.7 s.
- **Rejected:** a new `RangeState`, which an old release refuses by itself. It would have stopped a rollback to 0.5.0 too, and the operator could not have cleared it.
