# A virtual IP went to another project while its holder's host was cut off

- **Found by** a test of borrowed addresses on real processes, which tried a project's own virtual IP as its control.
- **Seen:** the port that reserved a virtual IP was deleted, and the VM that held it kept its pair. That VM's host heard no relay. Another project then got the address, and its calls from that host reached the former holder.
  On an external network the address needs only its quarantine for that. On a shared one, somebody must ask for it by name.
- **Cause:** a release names the hosts of the port that gives something up. A port that only reserves an address has none, and the holder had given up nothing.
- **Fix:** an idle port's release also names the hosts of its project's ports that have a pair for the address, or have announced it.
- **Tests:** `a_virtual_ip_whose_holder_stays_is_withheld_while_that_ones_host_is_cut_off`, and the case `own-vip-stale`.
