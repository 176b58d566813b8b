# A18. An external network is deleted or unshared under a new router (also W8 and X20)

- **Found by:** an outside test of the API, and one of writes.
- **How it showed:** Both succeeded, if the network had no subnet.
- **Cause:** The guard was set once for each subnet. The search also read its own tenant as stored, and so missed a router of the same batch.
- **Fix:** `Edit::external_users` and `Edit::holders` give the tenants to search, and set the guard themselves.
- **Test:** `an_external_network_without_a_subnet_is_neither_deleted_nor_unshared_under_a_new_router`, `an_external_network_is_not_deleted_under_a_router_of_the_same_batch`.
- **Cost:** None.
