# N9: a long pause of an agent expired its TCP connections

**How it showed.** An agent that was stopped for longer than a connection's idle time dropped it, although the documents say that
a pause expires nothing.

**Cause.** A host tells a pause from idleness by a timer that should have woken it. It set that only while it had flows other than
TCP.

**Fix.** It sets the timer while it has any flow.

**Test.** `a_pause_expires_no_tcp_connection` failed before.

**Cost.** A host with only idle TCP connections keeps waking.
