# B191: strangers who asked for etcd's metrics took gigabytes, and stopped its writes

**How it showed.** 32 callers asked for `/metrics` at `--etcd-metrics-listen`, hung up and called again. In about 15 s etcd had grown to 2.7 GB, and two of four writes had no answer in 3 s. Callers who stayed and kept asking did much the same.

**Cause.** The fix of [B22](B22-strangers-at-etcds-metrics-port.md) limited connections, and not the work that they ask for. Each request gathered and compressed its own page, also after its connection was gone.

**Fix.** All who wait share one page, which is gathered after they asked, and 100 ms after the last at the earliest. A connection gets one answer. At most 256 health checks run at once, and at most 256 requests wait for the page.
Under the same floods a write took 61 ms at most.

**Test.** `a_crowd_that_asks_for_etcds_metrics_has_them_gathered_ten_times_a_second_at_most` and `only_so_many_wait_for_etcds_metrics` failed before.

**Cost.** The page is plain text and never compressed, and can come 100 ms later. A crowd can have a scrape or a health check on that port answered with 503.

**Attacked** with eight callers who ask and hang up as fast as they can, or never read, at `/metrics`, `/health` and `/readyz`. No write took over 0.33 s. But etcd grew to about 1.1 GB, since a request waits on after its caller has gone.
The limit on waiting requests came from that. In 20 s of eight such callers at `/metrics`, with heads of 30 kB, etcd peaked at 127 MB with it and at 531 MB without.
Someone else attacked that limit with four callers, and measured no writes. With half a body, or no reading, etcd peaked at 81 MB. Heads of 4,500 short fields cost more: 210 MB if unfinished or at `/health`,
and at `/metrics` 583 MB in 15 s and 650 MB in 45 s. After that flood a scrape got no answer for 12 s, on an overloaded machine.
