# CA3. An agent overflowed its stack for a pool with 500 members on its host

- **Found by** an outside test of claims, before the release.
- **Seen:** After a gateway's restart the agent aborted at each datagram, 43 times in 10 s.
- **Cause:** A question to a member on the same host was a call, and its answer led to the next question. Searches had the same shape.
- **Fix:** A host queues its messages to itself.
- **Test:** `a_claim_and_a_search_can_ask_thousands_of_members_on_their_own_host`, and the case CA3.
