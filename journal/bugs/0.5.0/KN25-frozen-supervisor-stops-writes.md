# KN25. A frozen supervisor kept the store full

- **Found by** the project's own list of known bugs.
- **Seen:** a member's file was over its quota, and all writes stopped for as long as its supervisor was frozen.
- **Cause:** only a member's own supervisor rewrote its file.
- **Fix:** the others do that for a member whose etcd answers while its supervisor does not. Since [KN33](KN33-follower-judges-the-quota.md), a follower's file stops nobody anyway.
- **Test:** `a_full_member_whose_supervisor_is_frozen_has_its_file_rewritten_by_the_others`.
- **Cost:** they cannot see whether its disk has room for that.
