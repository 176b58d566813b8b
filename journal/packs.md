# Packs: a large tenant's snapshot, made once for all who join

**The problem.** At a million ports, 500 hosts that started empty on one relay took 21 s to get their config. Each was sent 24 MB, and the relay went through
every object of every tenant for each of them. [Parts](herds.md) kept that from delaying other hosts, but made the herd itself wait longer.

A pack holds a part's worth of entries, by columns and compressed with zstd. The relay makes it when the first host needs it, and keeps it while its objects change.
