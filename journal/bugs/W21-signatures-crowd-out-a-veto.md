# W21: someone without a key could cancel a witness's veto

**How it showed.** A host came back on a disk whose keys were gone. Two witnesses were as stale, and a third objected. Someone who read the questions sent false signatures
ahead of each objection, and the host applied a deleted rule.

**Cause.** [W2](W2-forged-objection.md)'s fix checks 8 signatures a round, and took the rest for false.

**Fix.** While more come than are checked, objections count as proved. That ends once every witness has been asked again.
Checking all would let a small flood stop the packet thread.

**Test.** `false_signatures_do_not_crowd_out_a_true_objection`, `and_they_stop_the_host_no_longer_than_they_come`.

**Cost.** Someone who goes on sending more than 8 in a round, in the name of one dead witness, keeps a rebooted agent dark for as long.
