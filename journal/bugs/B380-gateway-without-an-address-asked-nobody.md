# B380: a gateway that had no address asked no host about a skipped epoch

**How it showed.** In a test of what [B320](B320-hosts-forgot-the-missed-epoch.md) left open. A lone gateway whose config has no public address skips an epoch that only the hosts know of.
After the next restore it carried an address at once and went on, although another tenant may just have had it (promise 2).

**Cause.** It asked only during a hold-down, and had none because no address had to rest.

**Fix.** It asks for the length of a hold-down after the restore in any case. A proof begins the hold-down.

**Test.** `a_gateway_that_had_no_address_asks_too` failed before.

**Attacked.** In one process, by `a_lone_gateway_that_has_skipped_nothing_waits_for_no_host`: a first install, one restore or two, with and without an address, and with and without a restart of every agent.
The gateway served within 0.4 s and went on for more than a hold-down. Its config counted as confirmed after the restart. No real processes were run.

**Cost.** Such a gateway sends ten small packets a second for that long. It waits only if it has really skipped an epoch. No format changes.
