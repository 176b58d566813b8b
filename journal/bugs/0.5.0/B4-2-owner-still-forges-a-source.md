# B4-2. A network's owner still forges a source in four ways (open)

- **Found by:** an outside test of this release's fixes.
- **How it showed:** a VM of the owner that is no next hop passed a guest's rule for a prefix: by broadcast, by a load balancer, on a subnet without a router, and with a pair for just that address.
- **Cause:** [KN17's check](KN17-owner-forges-a-source.md) is not in the one place where rules are read. Broadcasts and balancers read them elsewhere. It also takes every unsecured VM for a possible gateway where no router has that address, and lets an exact pair vouch.
- **Fix:** none yet.
- **Test:** the cases B4-2a to B4-2e, as expected failures.
