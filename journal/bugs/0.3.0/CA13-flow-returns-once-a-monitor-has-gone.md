# CA13. A flow went back to a member once its pool's monitor had gone

- **Found by** an outside test of claims.
- **Seen:** A monitor had taken a paused host's member out. After its deletion and a restart of that agent and the gateways, flows left their new member for the former.
- **Cause:** The former still had them ([CA10](CA10-flow-left-at-a-former-member.md)), and a holder without a monitor takes itself never to have been out.
- **Fix:** CA10's, and the end of a monitor counts as each member's return.
- **Test:** `a_member_that_a_monitor_had_taken_out_asks_the_others_although_that_is_gone`, and the case CA13.
