# S2. A new epoch closed a store that was over half full for good

- **Found by:** a second outside test of the operator's tools.
- **How it showed:** after `new-epoch` or `force-start`, every request got 503.
- **Cause:** the store was closed first, and then had no room for the copy.
- **Fix:** each supervisor of a closed store that is over 40% full triples its quota.
- **Test:** `a_store_that_is_over_half_full_begins_a_new_epoch`.
- **Cost:** each etcd restarts once. Above 40%, every supervisor reads the epoch's key four times a second.

A check before closing would not have helped a forced start, which must close. A supervisor raises its quota only once, so one that has done so for a full store needs a restart first.
