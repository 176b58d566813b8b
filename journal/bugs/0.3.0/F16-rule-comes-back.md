# F16: a connection died although its rule came back after 2 s

**Found by** an outside test of the firewall.

**How it showed.** A rule was replaced, and an idle connection's keepalive fell into the gap. 35 s later its data was dropped as `no_flow`.

**Cause.** A cut flow lives for 30 s, and only another packet cleared the mark.

**Fix.** The table indexes its cut TCP connections. `host/cuts.rs` judges them every 5 s, in slices, by the same `permits` as packets.

**Test.** `a_connection_whose_keepalive_met_a_missing_rule_outlasts_that_rules_return`.

**Cost.** One verdict every 5 s for each cut connection. A gap of over 27 s after a refused packet can still end it.
