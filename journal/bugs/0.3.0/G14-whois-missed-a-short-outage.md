# G14: `whois` did not notice an outage of under 4 s

**Found by** an outside test of the guests' services.

**How it showed.** It was certain that nobody had an address that a VM had held during a restart.

**Cause.** A new process went on with the last one's stretch of coverage.

**Fix.** A stretch belongs to one opening of the file, and ends with a failed write too. It goes on only if the store has not changed meanwhile.
The first attempt lacked that, and so was uncertain after every restart, which the case P2 showed.

**Test.** `an_answer_is_certain_only_if_its_whole_window_has_no_gap_however_short`, and the case G14.
