# CD7. A member with a full file system deleted its sound disk

- **Found by:** an outside test of the fix for [CC6](CC6-full-disk-beside-a-dead-member.md).
- **How it showed:** it could not come back as a learner. Another member then died, and writes never resumed.
- **Cause:** its own files counted as room for a replacement, and a growing log took that room.
- **Fix:** with under 128 MiB free a second after etcd's exit, it keeps its disk and its vote, and starts etcd again each second.
- **Test:** the case CD7.
- **Wrong first fix:** it looked at once, while the log that etcd had just cut short was still free room.
- **Cost:** a member whose own database fills its file system stays down until it is given room.
