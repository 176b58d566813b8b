# A reload of the machine's firewall removed Meshgate's filters for good

- **Found by** an outside test of the packages under systemd.
- **Seen:** after `systemctl reload nftables`, a socket on a gateway's loopback device got 20 of 20 datagrams of a tenant's VM. So did a host's socket, from a guest whose device the agent had not attached.
- **Cause:** Debian's ruleset begins with `flush ruleset`, and only the role's start loaded the filters. The gateway's own check left out the loopback device, because a cloud on one machine has its outside there.
- **Fix:** `meshgate run` gives the agent the rules, and that loads them again whenever the kernel reports that a table was deleted (`net/kernel_filter.rs`). A gateway that has such rules also protects its loopback addresses itself, so those are never open.
- **Rejected:** a table that belongs to the agent's socket, which no flush removes. It would end with the agent, and a host's must not. Both at once need Linux 6.9.
- **Test:** `the_rules_come_back_after_each_reload_of_the_firewall`.
- **Cost:** a thread, and one run of `nft` for each deleted table.
- **What remains:** a device that is not attached is open for as long as `nft` takes, and after a reload while the agent is down, until that or a guest starts.
