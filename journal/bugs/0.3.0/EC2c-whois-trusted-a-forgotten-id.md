# EC2c. `whois` took a host with a new id for one that was off

- **Found by** an outside test of the operator's tools, beside [EC2](EC2-a-restored-host-under-a-new-id.md).
- **Seen:** a host that `restore --fleet` had enrolled again heard no relay, and went on serving an erased port of a provider network. `whois` was certain that nobody had that address.
- **Cause:** an assignment lingers until its host has its end, and an id that was not enrolled counted as a retired host's.
- **Fix:** such an id counts as off only once every enrolled host has the new epoch.
- **Test:** the case EC2c.
- **Cost:** until then, a retired host's last addresses are `UNCERTAIN` too.
