# CE7: a restarted gateway dropped datagrams for a move that was long over

**Found by** an outside test of [K12's fix](K12-answers-follow-a-floating-ip.md), whose regression it is.

**How it showed.** A floating IP had once moved. A gateway restarted beside one that was dead or ran 0.3.0, and dropped about 100 datagrams of an open flow.

**Cause.** It met the move in its config log, and held the address for 0.5 s as for a new one.

**A failed attempt,** in b1d06d5d, held nothing for a move in the log. That ended the drops, but an answer to the former VM could then pass just after the gateway's start.
`a_gateway_that_has_missed_the_word_gives_a_floating_ips_next_vm_no_answer` had to be given 100 ms for it. That trades a drop for a wrong delivery, so both changes were undone.

**Fix.** The hold stays as it was, and the gateway is withdrawn until it has ended. Hosts and the border router use the others meanwhile, as they did during its stop.

**Tests.** `a_gateway_that_meets_a_move_in_its_log_invites_no_traffic_while_it_holds_that_address`, and the case CE7.

**Cost.** Such a gateway comes back one round of probes later, or 0.5 s beside one that is silent or older. Where no other gateway takes its traffic, the hold still adds to the restart's gap for that address.
