# X4: a founder that lost its token kept another from joining

**How it showed.** The power failed during founding, and the first member returned with an empty folder. One member never joined.

**Cause.** The first fix of S3 always took the first member's token.

**Fix.** Every founder syncs the token, and that of a disk with a log goes first. A member that runs in another cluster than the majority is replaced.

**Test.** `an_interrupted_founding_keeps_its_token_although_the_first_member_has_lost_it`, `a_member_that_runs_in_another_cluster_than_the_majority_is_replaced`.

**Cost.** None.
