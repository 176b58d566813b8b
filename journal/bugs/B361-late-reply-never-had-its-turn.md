# B361: a starved relay whose replies came after the others' was never tried

**How it showed.** In the selector's model, in an attack on [B252](B252-starved-relays-answer-late.md). Seven starved relays answered probes at once, took connections and served nothing.
The eighth was starved too and worked, but its replies took 100 ms. The agent had no change for the remaining 70 s of the run (promise 1). So it was before B252.

**Cause.** Only a relay that had answered in the present round could be chosen, and each round was decided after 60 ms.

**Fix.** Among starved relays, one whose last word stands and that is not being tried comes first.

**Test.** `a_starved_relay_whose_replies_come_after_the_others_has_its_turn` failed before. It took under 5 s in the attack, which is still late: see [R50](R50-race-among-starved-relays.md).

**Cost.** If that one hangs too, it takes its 4 s before the others. No further streams, and no format changes.

**What remains.** It has one such turn in a search. If its stream stays open but is dead for good, it is passed over as before. The fix was not run with real processes.

**Attacked.** In the selector's model, with and without this fix: 3 and 8 starved relays that hang or reset, with replies after 10 to 300 ms, mixed too, and one that recovers.
The most streams in a run were the same in each case, and the slowest change was at most 0.1 s later. Nothing was found.
