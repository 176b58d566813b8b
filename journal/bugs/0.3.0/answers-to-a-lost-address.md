# A host without relays delivers answers to an address that the port has lost

- **Found by** reading [BC1's fix](BC1-a-host-without-relays-admits-too-much.md).
- **Seen:** a server's datagrams of an open flow by source NAT reached the VM at its former fixed IP. The VM's own were refused.
- **Cause:** a gateway knows a range's port, but not which of its addresses a flow has.
- **Fix:** the gateway names one address that the port still has, and the last version that took any away. A host that lacks that version delivers only to the named one.
- **Test:** `a_host_that_has_missed_the_loss_of_one_address_delivers_only_the_others_answers`, and two before it.
- **Cost:** 8 bytes for each port on a gateway. At a host that has missed such a loss, answers to a third address stop too. A gateway that has since got a snapshot takes any lost permission for such a loss.

| option | why not |
|---|---|
| Name the address only if the port has just one, as the first fix did | It left ports with several, or without port security. |
| Hold all of the port's flows after any edit of it | A new pair would end them. |
| A digest of the addresses | A gain looks like a loss, and two lists can have one digest. |
