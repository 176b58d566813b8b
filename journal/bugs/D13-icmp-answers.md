# D13: a ping admitted any ICMP

**How it showed.** After a ping with identifier 0, the peer could send any ICMP message, redirects too, with no rule.

**Cause.** Other types have 0 where an echo has its identifier, so they matched the ping's flow.

**Fix.** Only the type that answers the opening request belongs to its flow. Any other is a new connection, and needs a rule.

**Test.** `a_ping_lets_in_its_answer_and_no_other_icmp_whatever_its_identifier`.

**Cost.** None.

**Broken again.** Every type was taken for a request, which the next type answers. So a source quench admitted redirects. Only echo, timestamp, information, mask and
extended echo requests have answers now. Test: `only_an_icmp_request_has_an_answer`.
