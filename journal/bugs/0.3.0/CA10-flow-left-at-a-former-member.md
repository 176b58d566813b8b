# CA10. A UDP flow lingered at its former member

- **Found by** an outside test of claims.
- **Seen:** It counted twice towards the limit for 180 s. [It could also go back there.](CA11-flow-returns-to-a-former-member.md)
- **Cause:** A claim passes over a member that is down or out without waiting for its answer, and nobody told that member later.
- **Fix:** Each win is followed by a question to the earlier claimants, and one that holds an older lease gives it up.
- **Cost:** One more question at each renewal, for 194 s after a flow has changed members. A flow that rests from then on still counts twice until it expires.
- **Tests:** `datagrams_that_have_left_a_silent_member_count_only_once`, and the case CA10.
