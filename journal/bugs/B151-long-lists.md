# B151: hosts named only the last 32 releases

**How it showed.** [B73](B73-host-with-the-release.md) left it open. While the store's `released` stood still, a 33rd address pushed out the first, and a gateway on an old disk served that.

**Cause.** The list had to fit in one packet.

**Fix.** Relays and agents keep 4,096 entries. Beyond that, the oldest become one entry that stands for every address. An answer has the newest 24, and says if there are more.
A gateway asks for further pages until they are older than its config, and forwards nothing meanwhile. `restore.note` keeps how far it has read.

**Tests.** `however_many_those_are`, `a_full_list_still_covers_*`, `they_read_all_that_a_host_can_name_*`, `and_stay_out_while_it_has_more_to_name`.

**Cost.** A rebooted gateway that lacks over 4,096 losses stays out until a relay is back, even on an intact disk. So does one whose witness falls silent between two pages, until that speaks again.
A full list takes about 1 MiB. Answers have the optional fields `after` and `more`, witnesses a new question, and the note the field `unread`.

**Attacked** with lists that change, restarts between pages and a tenant that churns: [B240](B240-list-changed-between-pages.md), [B242](B242-one-tenant-fills-the-list.md). They have changed the order of pages, and what a full list does.
