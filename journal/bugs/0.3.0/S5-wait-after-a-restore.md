# S5. `wait --revision` called a write live that a restore had undone

- **Found by:** a second outside test of the operator's tools.
- **How it showed:** it exited with 0.
- **Cause:** any later epoch's revision is a higher number.
- **Fix:** a revision of an earlier epoch gets 409.
- **Test:** `no_write_of_an_earlier_epoch_is_called_live`.
- **Cost:** that is so for writes which the backup has, too.
