# W20: a rule that a witness had named still let a stale sender's packets in

**How it showed.** A host rebooted on a disk from before an egress rule's deletion, and a gateway named that rule. It then delivered what a cut-off host sent by that rule.
Before [W3](W3-veto-of-a-whole-tenant.md)'s fix it carried nothing for the tenant.

**Cause.** A host applies the sender's rules only if the sender lacks a revocation ([P5](P5-stale-sender.md)), and it counted only those in its own config.

**Fix.** One that a witness has told it of counts too.

**Test.** `a_rule_that_a_witness_has_named_lets_in_nothing_from_a_stale_sender`.

**Cost.** None.
