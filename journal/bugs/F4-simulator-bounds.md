# F4: the simulator's bounds and excuses hid wrong answers

**How it showed.** With a RARP later than 250 ms, a DISCOVER ahead of it, or an unbound guest that runs on, seeds gave wrong translations.
And `make explore` failed on every lost connection, so its exit code said nothing.

**Cause.** The scenarios stayed within what the rules assumed, and a restore excused every connection that it met.

**Fix.** [C3](C3-bound-again.md), [C6](C6-emulated-vms.md) and [C9](C9-late-announcement.md) mend the rules. RARPs now come up to 800 ms late,
also behind a DISCOVER, and unbound guests run on. A restore excuses lost connections, but no wrong answer. `make explore ARGS='--kind KIND --first N --seeds M'`
fails on a wrong answer, a late change, or more lost connections than the kind's ceiling (`scenario/kind.rs`). `--help` describes the nine kinds.

Two things are newly left out. A guest does not send a RARP within a second of its boot, since it would then look like one that was resumed.
And a range that is kept after a restore does not count as a grant, although its packets are checked like any others.

**Test.** `tests/seeds.rs` runs every kind, with the same ceilings.

**Cost.** The drops that [the known gaps](../../docs/promises.md#known-gaps) list are still excused. Of 8,000 new seeds of each kind, these lost a connection:

| ordinary | focused | two-routers | lagging | restless | emulated | restless-emulated | adrift | mixed |
|---|---|---|---|---|---|---|---|---|
| 0 | 8 | 54 | 5 | 12 | 13 | 15 | 4 | 4 |

Two gave a wrong answer, which [P8](P8-restore-erases-a-move.md) has. Three excuses for prepared moves were removed afterwards. In the one traced seed with two routers, a VM asked in vain for more ports.

After those fixes, 42,500 more seeds gave one wrong answer, which is [C20](C20-old-disk-with-a-reused-range.md).
Another 52,500 gave one more, [C22](C22-gateway-that-hears-nobody.md). With both fixes, 54,000 gave none, and 39 lost a connection. Two routers
now lose no more than the other kinds, and have their ceiling.

Of 304 later seeds that had lost a connection outside a restore, [B180](B180-own-table-never-confirmed.md), [B181](B181-stale-table-hid-later-ones.md) and [B182](B182-both-hosts-of-a-move-reboot.md) mended about 140. In 28,000 new ones,
22 lose one where 31 did. Most of the rest are [B183](B183-move-back-after-two-reboots.md), [B184](B184-reused-socket-in-dispute.md), or a [limit](../../docs/internals/datapath.md#limits).
A few were [B280](B280-silent-guest-after-a-restore.md) and [B281](B281-unbinding-ended-a-walk.md).
