# K55. Idle callers at a metrics port closed a health check

- **Found by:** the project's own tests.
- **How it showed:** a check whose request came in pieces was closed.
- **Cause:** at the limit, the oldest connection went, whoever had opened it.
- **Fix:** the last 64 addresses that have sent a whole request are known, and strangers go first.
- **Test:** `a_crowd_at_a_metrics_port_closes_no_check_from_an_address_that_has_asked_before`.
- **Cost:** none.

An address's very first check, if it stalls halfway, has sent the same bytes as the crowd. So `a_crowd_at_a_metrics_port_closes_no_check_that_comes_in_pieces` is still expected to fail. It was at first wrongly taken for mended.
