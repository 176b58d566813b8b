# RP5. Another spelling of a path passed a `REJECT` policy

- **Found by** an outside test that played other operators' reports.
- **Seen:** a policy rejected `/admin`. `/%61dmin`, `/./admin` and `/open/../admin` reached the member. So did the hosts `admin.example.` and `admin.example:`.
- **Cause:** rules compared the path as it came.
- **Fix:** rules compare the normal form, and the member gets the path as it came. That alone would open the opposite hole: `/admin/../open` is `/open` to the proxy, and `/admin/...` to most frameworks. So a path with `%`, `/.`, `//`, `\`, `;` or `#` is also read literally, and as file servers read it, and is rejected if any reading is.
- **Test:** `no_spelling_of_a_path_or_a_host_passes_a_policy_and_the_member_gets_it_as_it_came`.
- **Cost:** such a path takes up to four passes over the policies. Others take one more search. An inverted rule can now reject `a%2Fb`, which it reads as two segments too.

Two wrong guesses. Decoding every rule's value would have made a search for `%2e` reject every dot. And HAProxy 2.6 takes `normalize-uri percent-decode-unreserved if ...` without a word, and then does something else: only the `strict` form takes a condition.

An outside test broke the first version four ways. A rule whose value had such a character also matched the raw path, which let `/.well-known/../admin` in. `/admin/../x` got round a redirect, as it had not before. A path could mix separators that no reading knew together. And a malformed target or host passed. The last three now get 400: `a_path_or_a_host_that_members_read_differently_gets_round_no_policy`. A member that takes `//x/admin` for a host and a path is still fooled.
