# Z5: members that `--alone` dropped could still have the one that went on delete its disk

**How it showed.** A went on alone and saved writes. It was switched off, and its files were copied, or given another mode or owner.
The dropped members came back and formed their old majority. A then emptied its disk, the only one with those writes.

**Cause.** S20's fix compared terms only for a disk that looks original. Any other was replaced.

**Fix.** A disk whose term is a forced start ahead of the majority's is never given up. Its member waits, and says what to do.
If another member has gone on alone since, the terms are alike, and the first one's disk was still deleted. A disk that has too few voters is now set aside instead.

**Test.** `nor_do_they_delete_its_disk_if_that_no_longer_looks_original`, `a_disk_that_went_on_alone_is_kept_when_another_has_done_so_since`.

**Cost.** That member waits for an operator.
