# A public virtual IP went to another project while its holder's host was cut off

- **Found by** reading the releases, and then shown by the test below.
- **Seen:** a VM on an external network held a virtual IP by a pair. Its port and the one that reserved the address were deleted while its host heard no relay. After the quarantine, another project got that address as a floating IP.
- **Cause:** a release counted as public only for a port's own address. The reserving port had no host, and so left none.
- **Fix:** an address of a pair is public too if its subnet is.
- **Test:** `a_public_virtual_ip_outlasts_its_quarantine_while_its_holders_host_is_cut_off`.
