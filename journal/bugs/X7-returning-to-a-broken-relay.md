# X7: an agent returned every 36 s to a relay that served nothing

**How it showed.** Each return to a first choice that shook hands and then said nothing held changes up for 4.2 s.

**Cause.** The working stream was dropped before the new one had served.

**Fix.** The old stream stays open, and wins again after 300 ms: see [R4](R4-relay-that-serves-no-stream.md).

**Test.** `one_working_relay_is_found_in_time_whatever_is_wrong_with_the_others` runs for 70 s after the fault, and so
through two returns.

**Cost.** A change can wait 300 ms at each such try. An agent does not return to a first choice that needs longer than
that to answer.
