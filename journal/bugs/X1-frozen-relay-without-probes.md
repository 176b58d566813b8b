# X1: with probes filtered, an agent stayed with a frozen relay

**How it showed.** A deleted rule still admitted after 60 s. The first fix of R5 caused it, and a second one still took
6 s.

**Cause.** With no reply to any probe, the agent took the path for slow and kept its stream.

**Fix.** It keeps the stream and tries the other relays at once: see [R4](R4-relay-that-serves-no-stream.md).

**Test.** The cases of `one_working_relay_is_found_in_time_whatever_is_wrong_with_the_others` in which no relay answers.

**Cost.** None beyond R4's.
