# B240: a gateway missed entries of a list that changed between two pages

**How it showed.** In an attack on [B151](B151-long-lists.md). A gateway had read a host's first page. An address on a later page was then lost once more, and 60 others after it.
The gateway read to the end and served that address on its old disk. So it did when the host's agent restarted between two pages.

**Cause.** Pages went from new to old, while entries move from old to new. And a host that had yet to be told what its log knows gave an empty page, after which the list counted as read.

**Fix.** The newest page only says that there is more. The gateway then reads from its own revision upwards, and an entry that replaces others sorts after them. After a restart it begins again.
Such a host gives no page. Reading again whenever the digest has changed was weighed, but then a busy tenant could keep a gateway out for ever.

**Tests.** `an_entry_that_moves_while_the_list_is_read_is_not_missed`, `nor_is_the_rest_of_a_list_whose_witness_restarts` and `nor_is_one_that_a_full_list_replaces`.

**Cost.** One more page. `after` now leads to newer entries; no release had it. A page has at most 900 bytes of entries, so that forged ones cannot make it outgrow a packet.

**Attacked.** Lists that vanish or gain old entries got past it ([B330](B330-list-that-gains-old-entries.md)), and so did a rebooted host ([B332](B332-empty-page-after-a-reboot.md)).
`gateways_agree_and_serve_after_any_faults_between_pages` plays random growth, restarts, loss and reordering with two to four gateways, and judges the state after them. It found nothing in 1,000 seeds before those fixes, nor in 5,000 with B330 and B331.
