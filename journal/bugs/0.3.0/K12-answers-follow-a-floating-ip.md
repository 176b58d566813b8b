# K12. Answers to a floating IP's former VM reached its next one

- **Found by:** the project's documents.
- **How it showed:** a server's datagrams opened a flow at the next VM. A stateful port refuses TCP's.
- **Cause:** only the gateway that carried a call knew of it, and an answer comes by any.
- **Fix:** when a port loses a floating IP, each gateway tells the others which UDP flows it has seen that port open. All drop their answers until they expire, or the next VM sends on them.
- **Test:** `a_floating_ips_next_vm_gets_new_calls_at_once_and_no_answer_to_the_former`.
- **Cost:** a few messages for each move. A peer that really calls the next VM on such a tuple waits for up to 3 minutes.

A confirmation by the old host would not have helped: the answer is on its way, and that host may be dead. Flows with one port at both ends are left alone, or a passive VPN would not fail over.

## What is left

To a gateway that has not had the word, an answer to the former VM and a first call to the next are the same bytes. Only dropping all UDP until every gateway has spoken would be safe, and then one dead gateway would stop a failover.
So the simulator keeps its excuse. `a_floating_ips_next_vm_gets_no_answer_to_a_call_that_every_gateway_has_forgotten` is expected to fail. Repeating the word, and saving it over a restart, would narrow this; neither was attempted.
