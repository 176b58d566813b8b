# B22: idle connections to etcd's metrics port used up its descriptors

**How it showed.** A stranger held as many connections to `--etcd-metrics-listen` as etcd may have files. etcd could then take no client or peer, and ended when it next opened a file.

**Cause.** The fix of [Y13](Y13-strangers-at-etcd.md) covered two of etcd's three ports. This one took any number, for any time.

**Fix.** The project's `main` opens it too, with the same limit.

**Test.** `nor_do_those_to_its_metrics_port_keep_anybody_out`.

**Cost.** Nobody shows a certificate there, so a crowd can close a scraper's connection too.

**Attacked** on a real etcd, with floods of `/metrics` and `/health`. Its descriptors stayed within the limit, but its memory did not: [B191](B191-crowd-asks-for-etcds-metrics.md).
