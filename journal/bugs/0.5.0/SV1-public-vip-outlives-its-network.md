# A public VIP went on translating an address that had gone to another project

- **Found by** an outside test of what projects share, in plain use.
- **Seen:** an admin deleted an external network on which another project's load balancer had its VIP, and got 204. The range was made again, and a second project got that address. The first project's VM answered 6 of 6 calls to it. Nobody could delete the load balancer.
- **Cause:** the deletion recalled every other project's floating IP, on the belief that none can lead anywhere once the network has no router. A public VIP's hidden router has no gateway. The recall then deleted the floating IP's record, and left the translation on the port.
- **Fix:** the pass that ends each write refuses one that gives up a public address which a port still translates, as a floating IP or by a NAT range (`invariants/translations.rs`). Only idle floating IPs are recalled, so that deletion gets 409. The function that deleted a record without ending its association is gone.
- **Stores that have such a load balancer:** upkeep takes the translation from its port. It then shows `ERROR`, and can be deleted.
- **Tests:** `no_write_gives_up_a_public_address_that_a_port_still_translates`, `an_external_network_is_not_deleted_under_another_projects_public_vip`, `a_public_vip_that_has_lost_its_address_translates_nothing_and_can_be_deleted`, and the cases SV1a to SV1c.
- **Cost:** one look-up in an index for each write that changes a floating IP, or takes an address from a router.
