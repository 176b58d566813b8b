# CE7: a restarted gateway dropped datagrams for a move that was long over

**Found by** an outside test of [K12's fix](K12-answers-follow-a-floating-ip.md), whose regression it was.

**How it showed.** A floating IP had once moved. A gateway restarted beside one that was dead or ran 0.3.0, and dropped about 100 datagrams of an open flow.

**Cause.** It met the move in its config log, and held the address for 0.5 s as for a new one.

**Fix.** It still asks about such a move, in its first round of probes, but holds nothing. The test of a restarted gateway's orphans now lets that round run first.

**Tests.** `a_gateway_that_restarts_beside_a_dead_one_holds_nothing_for_an_old_move`, and the case CE7.

**Cost.** An answer to the former VM can pass in the round trip after a gateway's start.
