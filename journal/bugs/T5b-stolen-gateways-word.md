# T5b: a stolen gateway's word on the gateways' disks outlasted its retirement

**How it showed.** By reading. After one `OnEveryDisk(u64::MAX)`, relays and API servers believed for good that all gateways had had every release on disk at the same time.

**Cause.** They keep the highest that any gateway has said.

**Fix.** A relay believes it only up to its own revision.

**Test.** `a_gateways_word_on_the_disks_covers_nothing_that_is_written_later`.

**Cost.** None.
