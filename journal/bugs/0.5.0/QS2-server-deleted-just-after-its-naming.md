# A name server's address went to another project although it was still named

- **Found by** an outside test of the store and its writes, in plain use.
- **Seen:** a project named its floating IP as a subnet's DNS server, and deleted it at once. Another project got 8 of 12 such addresses. So it did 5 of 5 when Nova deleted the port at an API server that was cut off for 0.3 s.
- **Cause:** the deletion left a `FormerServer` only if the server's index showed a naming. That index follows the store's feed, so it lacked the queue's own last changes, and on a lagging server those of other tenants.
- **Fix:** the record is always written. It keeps the address without condition until the feed has brought it, and by then the index has every earlier naming. Upkeep deletes the records that nobody names.
- **Elsewhere:** every index that a write reads was checked. The count of proxies had the same mistake ([LD11](LD11-proxies-beyond-a-hosts-capacity.md)). The others give only other tenants' entries, under a guard. `View` now states that rule.
- **Tests:** `a_floating_ip_that_is_deleted_just_after_its_naming_stays_in_its_project`, `a_server_that_has_not_seen_a_naming_gives_its_address_to_no_other_project`, and the cases QS2a and QS2b.
- **Cost:** one more record for each deleted floating IP, and for each address that a port gives up in a tenant that shares anything. Upkeep deletes those in one write a second for each such tenant.
- **Designs that lost, unbuilt:** adding the queue's own changes to the index misses other tenants' and those of the same batch. A guard that each naming changes lets one project's edits starve other projects' deletions.
