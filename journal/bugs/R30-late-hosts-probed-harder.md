# R30: gateways probed a slow fleet harder, and did not recover

**How it showed.** `corvale-failover` at 4,000 hosts, on a machine that had other work too. Before any fault, all traffic through the gateways stopped, and stayed so.
Agents sent 64 million datagrams, of which 11 million were tenants'. 5 million packets were dropped as `unproved`.

**Cause.** Three fixes together. A host that answered [a probe](Rc-half-cut-gateway.md) late was probed in every round, and then by every other gateway, without limit. [Testimony](R31-testimony-storm.md) came on top.
Those packets share a socket with the answers to [challenges](T3-replay-after-reboot.md). And for each answer a gateway read its whole queue of held packets twice, so it fell further behind as that grew.

**Fix.** Probes that no packet calls for are limited to 64 a round. An answer to a challenge counts as an echo, and a host is probed again only if it is still being sent packets.
Held packets are kept by sender, and expire in steps of 50 ms.

**Test.** `a_whole_fleet_that_answers_late_is_not_probed_harder`, `a_lone_packet_whose_handshake_was_answered_causes_no_probe`, `one_keys_packets_are_taken_without_a_look_at_the_others`.

**Cost.** A gateway that loses hundreds of hosts at once needs some seconds, and not 1.5, to find detours for all.
