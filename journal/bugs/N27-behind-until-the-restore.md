# N27: a gateway that was behind until a restore gave one tenant's replies to another

**How it showed.** A gateway heard no relay. Meanwhile a free address went to another tenant, and free ports to another VM. A
restore gave them back to their owners at the backup. The other gateways rested them, but this one carried them at once.

**Cause.** It doubted what its config lacked only if it had caught up lately. One whose next update was the restore had never
caught up, and took its old config for complete.

**Fix.** A gateway without current config at a restore doubts all that it lacks, until every other gateway has said that it was
no further on. What none of them knew of has carried no packet.

**Test.** `a_gateway_that_heard_no_relay_before_a_restore_takes_nothing_for_free_unless_it_was_level`.

**Cost.** After an outage, what the restore brings back from nobody's use waits for the other gateways' next reports. If one was
ahead, is dead or has lost its disk, it rests for the hold-down.
