# P9: a member that rejoined beside a stale one never came back

**How it showed.** One of five came back on an empty disk while another was cut off from the rest. It said "etcd is starting" for good.

**Cause.** A new etcd takes its identity from the first member that answers. The stale one gave it the removed identity, and the rollback guard then vouched for that disk.

**Fix.** A learner's disk is never resumed. A member whose identity the majority does not know, or that does not catch up, is replaced.
From the second try on, members without a leader are asked to stop their etcd for 4 s, so that the new one asks somebody else.

**Test.** `a_learner_that_got_its_old_identity_from_a_stale_member_is_replaced_again`, and the episode `rejoin_beside_stale_member`.

**Cost.** A learner that restarts copies the store again.
