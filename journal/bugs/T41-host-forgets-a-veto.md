# T41: a host on an old disk forgot a veto when its agent restarted

**How it showed.** In a test. A witness had stopped a deleted rule, or a whole tenant. It then died, the host's agent restarted, and the rule let packets in again.

**Cause.** Only gateways kept [a veto](R2-old-gateway-disks.md) in a file.

**Fix.** A host writes what it has heard to `witnesses.note` in its runtime folder, and reads that at its start. The store's confirmation empties it.
An objection in the clear is not kept, as on a gateway, since anyone can forge one. A second reboot loses the note, and is then R2's remaining case.

**Test.** `a_hosts_veto_outlasts_a_restart_and_its_witness`, and `a_hosts_veto_outlasts_its_agent_and_its_witnesses` on real processes.

**Cost.** One small file, written only while a veto stands. A restart no longer ends a liar's veto.
