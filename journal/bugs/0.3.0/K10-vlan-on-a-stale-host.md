# K10. A VLAN went to another project while a host still bridged it

- **Found by:** the project's documents; an outside test showed it.
- **How it showed:** 30 of 30 datagrams of green's VM reached red's, on a host that had missed its deletion.
- **Cause:** a segment was free once its network was deleted.
- **Fix:** that of [K11](K11-address-on-a-stale-host.md): a deleted port gives up its segment too.
- **Test:** `a_vlan_stays_with_its_project_until_its_host_is_retired`.
- **Cost:** a dead host withholds its VLANs from other projects.
