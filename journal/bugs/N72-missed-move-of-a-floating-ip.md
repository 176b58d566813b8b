# N72: a gateway that had missed a floating IP's move did not rest it after a restore (partly open)

**How it showed.** Simulator seed 5000052194160. A tenant moved a floating IP to another of its VMs while one gateway was down, and a restore gave it back to the first.
The other gateways rested it. That one sent the second VM's replies to the first.

**Cause.** A gateway trusted its own config if that had the same VM on the ports. That holds for a NAT range, which changes VMs only once every gateway has confirmed its release. A floating IP or a forward changes at once.

**Fix.** A gateway that was behind, or has lately been, [asks the others](N24-unseen-vm.md) about those too. It drops their packets until all have answered, for 1 s at most. A later answer still has its veto. [B72](B72-roads-to-a-missed-move.md) makes it wait longer for a gateway that it hears.

**Test.** `a_gateway_that_has_missed_a_floating_ips_move_asks_the_others_first` failed before. The seed is in `nor_do_those_that_once_did`.

**Cost.** After a restore, or a restart in the rest that follows, such a gateway drops floating IPs' packets for a round trip, or for 1 s if another is silent.
If two gateways had different VMs on an address, it rests at both. No new format.

**Still open.** No gateway that saw the move is heard within that second, or that one runs 0.1.0: `a_floating_ip_whose_move_a_gateway_has_missed_rests_although_no_other_answers` is expected to fail.
The gateway then cannot tell this from a restore that changed nothing, and waiting would let one dead gateway stop every floating IP until it is removed.
One that has missed only the last 1.2 s before the restore takes its config for current, until the next report, within half a second, shows that another was further on. Either way the packets stay in the tenant, and the receiver's rules judge them.
