# RP11. The resolver ignored a forwarder's error that had no question

- **Found by** an outside test that played other operators' reports.
- **Seen:** the guest got SERVFAIL after 4 s, and so was not told to ask without EDNS.
- **Cause:** a response had to repeat the question.
- **Fix:** a bare FORMERR, NOTIMP, REFUSED or SERVFAIL with the right id is passed on, with the question.
- **Test:** `a_response_without_a_question_counts_only_as_an_error_and_gets_the_question`.
