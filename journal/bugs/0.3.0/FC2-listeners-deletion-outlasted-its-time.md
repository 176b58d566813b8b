# FC2. A listener's deletion took over 5 s

- **Found by** an outside test of the fix for [CD4b](CD4b-unread-listener-took-its-traffic-along.md).
- **Seen:** 5.2 s, beside a hung host and a store that froze.
- **Cause:** a regression. Its wait of 2 s for the totals came on top of the write's own 4.5 s.
- **Fix:** it waits for 0.4 s, and for each host half as long.
- **Test:** the case FC2. Its deletions now end before its store freezes, so it shows only that the long wait is gone.
- **Cost:** a slower host's last counts are lost.
