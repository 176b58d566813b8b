# CA10 and CA11. A UDP flow lingered at its former member

- **Found by** an outside test of claims.
- **Seen:** It counted twice towards the limit for 180 s (CA10). When its new member's host lost its table, it went back to the former (CA11).
- **Cause:** A claim passes over a member that is down or out without waiting for its answer, and nobody told that member later.
- **Fix:** Each win is followed by a question to the earlier claimants, and one that holds an older lease gives it up. A member that was down also gives a flow up when it loses a claim.
- **Cost:** One more question at each renewal, for 194 s after a flow has changed members. A flow that rests from then on still counts twice until it expires.
- **Tests:** `datagrams_that_have_left_a_silent_member_count_only_once`, `a_member_that_has_lost_its_table_gets_its_flow_back_although_an_earlier_one_has_that_too`, and the cases CA10 and CA11.
