# J1: beside a dead member's host, a listener with a limit opened nothing (partly fixed)

**Found by** a test of this release's fixes, before the release.

**How it showed.** No connection opened under a limit of 2 with three members, after the only other member's move, or after an upgrade from 0.3.0.

**Cause.** [K6](K6-limit-beside-a-silent-host.md)'s fix. An even share rounded down to nothing, and a silent member that nobody remembers counts as holding the whole limit.

**Fix.** An even share is at least one, and a member that has moved asks its last host what that remembers. The upgrade still waits: 0.3.0 has kept no figure, so the same bytes result whether the silent member has no connection or the whole limit. So does a limit that is no larger than the number of silent members.

**Test.** `the_only_other_member_keeps_its_room_through_a_move_beside_a_dead_host`, and `a_limit_below_the_number_of_members_leaves_room_beside_a_dead_host`.

**Cost.** One more question after a member's move.
