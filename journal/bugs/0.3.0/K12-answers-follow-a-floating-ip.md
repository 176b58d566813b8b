# K12. Answers to a floating IP's former VM reached its next one

- **Found by:** the project's documents.
- **How it showed:** a server's datagrams opened a flow at the next VM. A stateful port refuses TCP's.
- **Cause:** only the gateway that carried a call knew of it, and an answer comes by any.
- **Fix:** when a port loses a floating IP, each gateway tells the others which UDP flows it has seen that port open. All drop their answers until they expire, or the next VM sends on them.
- **Test:** `a_floating_ips_next_vm_gets_new_calls_at_once_and_no_answer_to_the_former`.
- **Cost:** a few messages for each move. A peer that really calls the next VM on such a tuple waits for up to 3 minutes.

A confirmation by the old host would not have helped: the answer is on its way, and that host may be dead. Flows with one port at both ends are left alone, or a passive VPN would not fail over.

## The word that was missed

Each gateway told the others once, when it saw the move. So answers passed at one that saw it first, that lost the message or restarted, and wherever the carrying gateway lagged. SCTP was left out.

Now each asks the others, until they have seen the move too and have listed all. For up to 0.5 s it passes no datagram to that address without those lists. A restarted gateway meets the move again in its config log.
The tests are `a_gateway_that_has_missed_the_word_gives_a_floating_ips_next_vm_no_answer` and `a_floating_ips_next_vm_gets_no_answer_to_the_formers_calls`.

**Cost.** New datagrams to a moved address are dropped for a round trip between gateways, and for 0.5 s beside one that is silent, lags or runs 0.3.0.

**What the stricter simulator found** in seed 9000000041166: on its way between two tenants, an address is on a port of each. Both could call from it, and one got all answers. Now only that one may send, and the other's flows are orphans.
The test is `a_floating_ip_that_is_on_two_ports_for_a_moment_gives_neither_the_others_answers`.

**A mistake on the way.** The messages were sealed before the gateway's clock was set, so after a quiet time they were too old. The test of memory showed that: no inquiry ever ended.

## What is left

If the gateways that knew a flow are dead or have lost it, an answer to the former VM and a first call to the next are the same bytes. Only dropping all UDP to that address for 3 minutes would be safe, and then one dead gateway would stop a failover.
The simulator now excuses such an answer only if a fault has met its flow. `a_floating_ips_next_vm_gets_no_answer_to_a_call_that_every_gateway_has_forgotten` is expected to fail.
