# B20: a log vouched for damage, and sound members gave way to it

**How it showed.** One bit was changed in a key of 0.1.0 on one member. A sound member gave up its database, although the third agreed with it.

**Cause.** The fix of [S21](S21-copied-damage-wins.md) lets a log overrule the majority. Once the log had lost the true put, it found the damaged one in two ways.
A value that reads as empty left only the key to look for, which any guard on that key matched. And a damaged name can be a neighbour's, as with the claims of one tenant to adjacent addresses.

**Fix.** The search takes a put with its tag and length. The log is not asked if a name differs.

**Test.** `a_log_that_only_names_a_key_does_not_vouch_for_its_empty_value`, `nor_does_the_put_of_a_neighbour_vouch_for_a_damaged_name`.

**Cost.** Copied damage in the name of such a key wins again.

**Attacked.** A refused put vouched for damage too: [B80](B80-one-log-beat-two-sound-members.md).
