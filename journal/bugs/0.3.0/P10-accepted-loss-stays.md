# P10. An accepted loss keeps its old value in a second import

- **Found by:** an outside test of the promises.
- **How it showed:** With `--accept binding:host_id` the port stayed on its old host.
- **Cause:** An update keeps what it is not given.
- **Fix:** An import's update gives each such attribute its default.
- **Test:** `an_attribute_whose_loss_is_accepted_does_not_keep_its_old_value`.
- **Cost:** None.
