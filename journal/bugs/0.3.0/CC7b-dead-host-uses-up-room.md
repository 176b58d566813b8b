# CC7b. What a dead host withholds uses up a project's room (open)

- **Found by:** a reading of the page on fair shares.
- **How it shows:** see [the known issue](../../../docs/known-issues.md#a-dead-host-uses-up-a-projects-room).
- **Cause:** the fix for [CC7](CC7-releases-filled-the-store.md) bounds a project's releases.
- **Fix:** none was attempted. Some bound is needed: the store is finite, and a release that is forgotten is a leak. One release for a whole network would be smaller, but would let one guest stop every other project's new ports there.
- **Test:** `a_dead_host_stops_no_writes_of_a_project_that_gives_much_up` is expected to fail.
