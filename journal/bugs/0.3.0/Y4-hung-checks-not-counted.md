# Y4: checks that hung were not counted

**Found by** a test of this release's fixes, before the release.

**How it showed.** A member that answered every third check turned `ONLINE` under `max_retries` 3.

**Cause.** [L10](L10-timeout-over-delay.md)'s fix dropped the checks that a later one had overtaken.

**Fix.** They count as failures, in order.

**Test.** `a_member_that_answers_only_every_third_check_does_not_come_back`.

**Cost.** A check that is overtaken fails before its timeout.
