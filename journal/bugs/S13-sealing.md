# S13: giving old keys a checksum filled the store, and could make it look damaged

**How it showed.** A store of release 0.1.0 that was 41% full was 71% full seconds after the upgrade. Members' writes got 503 from then on, and a restore found no room.
And in a test, a store whose members were all sound could never be read again.

**Cause.** The supervisor stopped at 60% by a size that etcd reports late, and a restore needs half of the quota anyway.
Second, it seals page by page. If 0.1.0 wrote two neighbouring keys between two pages, only the later got a companion. Once that key was deleted,
its companion followed the earlier key, named that one's revision, and failed as its checksum. Sealing then stopped for good too.

**Fix.** It counts the bytes that it adds, and stops at 40%. It leaves what was written after a pass began to the next pass.

**Test.** `checksums_for_the_first_release_leave_room_for_writes_and_a_restore`, `a_write_between_two_pages_and_a_deletion_do_not_look_like_damage`.

**Cost.** In a store above 40%, old keys stay without a checksum until the quota is raised. Readers ask a second member for those.
