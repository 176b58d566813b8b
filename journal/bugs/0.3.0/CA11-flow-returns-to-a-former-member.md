# CA11. A UDP flow went back to its former member

- **Found by** an outside test of claims.
- **Seen:** A flow had changed members. When the new member's host lost its table, the flow went back to the former.
- **Cause:** A claim passes over a member that is down or out without waiting for its answer. Nobody told that member later, so it still had the flow.
- **Fix:** That of [CA10](CA10-flow-left-at-a-former-member.md), which has its cost. A member that was down also gives a flow up when it loses a claim.
- **Tests:** `a_member_that_has_lost_its_table_gets_its_flow_back_although_an_earlier_one_has_that_too`, and the cases CA11a and CA11b.
