# B260: a refused record made the sound members give way

**How it showed.** One follower had a damaged global key. It refused a write that was guarded by that key, and so carried out the next, which wanted the same version and which the others refused.
A later write made its head and that key right again. It then had one record more, and a sound member gave up its database for it.

**Cause.** The fix of [B194](B194-copied-loss-of-a-record.md) took a put in the log for one that was carried out, as long as the heads agreed.

**Fix.** A log vouches for a record only if no other transaction in it has tried to write the same version of that tenant. Every member whose head has reached that version has then carried it out.

**Test.** `a_log_does_not_vouch_for_a_record_of_a_write_that_lost_to_another` failed before. `only_another_write_of_the_same_version_is_a_rival` guards the rule.

**Cost.** The copied loss of a record whose write had a rival is left to numbers. While a log is searched, each put takes about four times the memory.

**Attacked** on three real members with eight more races: a record in the winner, in both or the same in both, a deletion in either, and a winner of 0.1.0.
In four, only the damaged member's log was whole and a supervisor was silent. The damaged member was the first to give way each time.
