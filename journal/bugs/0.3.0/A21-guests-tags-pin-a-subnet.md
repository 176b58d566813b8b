# A21. A guest's tags kept the owner from deleting a SLAAC subnet

- **Found by:** review.
- **How it showed:** a guest had 1,500 ports with 50 long tags each. The owner's DELETE of the SLAAC subnet got 413, and so did an admin's, and so did such a subnet's creation.
- **Cause:** each port's whole record was rewritten in one change, which may have 16 MiB.
- **Fix:** beyond 14 MiB of ports, the first change makes every check and marks the subnet. Mending then takes 4 MiB of ports at a time, on any server (`ports/automatic.rs`). The reply waits for the last step, or is 504.
  A subnet that is being deleted takes no router or VIP, so no step can be refused.
- **Test:** `no_guests_tags_keep_the_owner_from_adding_or_deleting_an_automatic_subnet`, and the case A21.
- **Cost:** such a request ends whole or not at all, but until its reply a reader can see that only some ports have followed. During an upgrade and in an import it is still one change.

| option | why not |
|---|---|
| The server repeats the request, each time for some ports | Its death, or a new router interface, would leave a subnet that half its ports have lost. |
| Delete the subnet at once, and mend the ports later | Hosts and every reader would meet addresses on a subnet that does not exist. |
| Tags in a record of their own | DHCP options and pairs can fill a change too. |
| A limit on a guest's bytes | It would refuse ports that Neutron takes, and mend no store. |

## Turning a private VLAN off (open)

That rewrites each isolated port, and gets 413 in the same way. Steps were not attempted for it. `no_guests_tags_keep_the_owner_from_ending_a_private_vlan` is expected to fail.
