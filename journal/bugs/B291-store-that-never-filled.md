# B291: a test of a full store did not fill it on a busy machine

**How it showed.** `a_store_full_of_history_makes_room_by_itself` failed once at a load average of 190: all writes were saved, but the supervisor never said "short of space".

**Cause.** The test was wrong. Ordinary compaction keeps up with a slow writer, so the store was never short of space. With 0.7 s between writes it failed again.

**Fix.** The test holds the supervisor until the store refuses a write as full. Its writes, limits and demands are the same, and it passes with those pauses too.

**Cost.** None.
