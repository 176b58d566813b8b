# K1: two restores in a row cost a guest that never left its device its TCP connections

**How it showed.** The episode `restores_in_a_row`, with no fault. The first backup had the guest's port on another host, or lacked it.

**Cause.** After the first restore its stay is an [orphan](P8-restore-erases-a-move.md), frozen for the backup's binding. The second kept only stays that were not frozen.
And a port that the first backup lacked counted as deleted, so its flows went at once.

**Fix.** An orphan outlasts further restores, unless another host has had a binding of its port since. It notes that when it sees one, since the next restore erases it.
It still goes on only once its device has shown that the guest stayed. The flows of a port that a restore has removed are kept for 10 minutes, if its guest had a device.

**Test.** `a_guest_that_stays_on_its_device_outlasts_two_restores_in_a_row` failed before.
`a_table_is_not_kept_through_a_second_restore_if_another_host_may_have_had_the_guest` guards the other side.

**Cost.** Such a port keeps its slot and its flows' memory for those 10 minutes.
