# K55. Idle callers at a metrics port closed a health check

- **Found by:** the project's own tests.
- **How it showed:** a check whose request came in pieces was closed.
- **Cause:** at the limit, the oldest connection went, whoever had opened it.
- **Fix:** the last 64 addresses that have sent a whole request are known, and strangers go first.
- **Test:** `a_crowd_at_a_metrics_port_closes_no_check_from_an_address_that_has_asked_before`.
- **Cost:** none.

## An address's first check (open)

**Proof.** The port asks for no certificate, so a first check that stalls after `GET ` has the same bytes as a stranger that does. With one such caller more than the process has room for, it must close one or stop accepting.
If it closes one, that may be the check. If it stops, no check gets in at all, not even a whole one. Nor can it answer early, since those bytes name no path.
So `a_crowd_at_a_metrics_port_closes_no_check_that_comes_in_pieces` is expected to fail. It was at first wrongly taken for mended.
