# Two writes were "over 20000 writes a second"

- **Found by** an outside test of the store and its writes.
- **Seen:** after the store had been out of reach for a second, a deletion got 429.
- **Cause:** a write that had waited for a read was charged at the time that it came. A later one had been charged since, so the bucket seemed empty.
- **Fix:** it is charged at the queue's own time.
- **Tests:** `a_write_that_has_waited_is_not_over_the_rate_for_being_overtaken`, and the review's case QS8.
- **Cost:** none.
