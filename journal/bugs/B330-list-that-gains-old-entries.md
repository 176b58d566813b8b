# B330: a gateway took another's list as read, although it had changed beneath it

**How it showed.** In an attack on [B240](B240-list-changed-between-pages.md). Gateway B rebooted on an old disk between two pages, and A read to the end of the little that B then had. B got the whole list back, but A never read it, and served a lost address for good.
And if B heard of an old loss while A was beyond that in the list, A served it until B's next report.

**Cause.** A noted the digest from before its first page as that of what it had read. And a gateway's list gains old entries too.

**Fix.** Every page has the digest, which is noted only if all had the same. Otherwise the gateway reads the list once more before it serves.

**Tests.** `a_list_that_was_read_while_it_was_gone_is_read_again`, `so_is_one_that_has_gained_an_old_entry`.

**Cost.** The optional field `digest`, and a second pass. There is no third, or a busy tenant could keep a gateway out. So what a witness learns during the second counts only from its next report, like what it learns later.

**Attacked.** It held in the random runs of [B390](B390-waits-round-a-ring.md), with slow pages and beside a dead gateway. No agent of 0.1.0 was run: those give no pages.
