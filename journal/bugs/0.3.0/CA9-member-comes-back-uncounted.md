# CA9. A member that came back doubled a listener's limit

- **Found by** an outside test of the fixes to limits. It is the rest of [L9](L9-cut-connections-double-the-limit.md).
- **Seen:** 8 connections worked under a limit of 4, after a member's port had lost its address or its binding for a while, or the member was down beside its dead agent.
- **Cause:** The others stopped counting it by their config. Its own host cut its flows only if it judged a version in between, and for an unbound port or a lost address not even then.
- **Fix:** The API writes `serves_since` into a member when it comes back. A host cuts older flows, which return as far as there is room, and drops its older share.
- **Not taken:** Cutting at every edit that might hide an absence needs no field, but would risk a full listener's connections at any batch of config.
- **Cost:** A port's first binding also writes its members. An API server of 0.3.0 writes no such version.
- **Tests:** `a_member_says_when_it_last_came_back`, `a_member_whose_host_has_missed_its_absence_comes_back_only_within_the_limit`, and the case CA9.
