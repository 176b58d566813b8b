# H6: `wait` outlasted its timeout beside a hung server

**Found by** an outside test of the fixes to the commands.

**How it showed.** `wait --timeout 1` took 6 s. 0.3.0 did not have this.

**Cause.** [The question to the other servers](S13-wait-missed-a-relays-agents.md) had only the client's own limit.

**Fix.** It ends with the command's timeout, or after 1 s.

**Test.** The case H6.
