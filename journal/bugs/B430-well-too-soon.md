# B430: a hung relay that says too soon that it is well is found late (open)

**How it showed.** In the selector's model, in an attack on [B410](B410-well-again-with-a-dead-stream.md). Three relays hung, and flapped between starved and well. One recovered, but its stream stayed dead.
A change took 5.9 s (promise 1), and 4.6 s without B410's fix. Among eight it took 6.2 s either way.

**Cause.** A relay gets one early try in a search. It spent that while it still hung, and the new stream had its 4 s.

**What was tried.** An early try at every turn to well. That still took 5.1 s, with over half as many streams again.

**Which is worse.** Each cell has the slowest change, and the runs that took 3 s or more. All ran in today's model.

| selector | B410's five cases | B430, three relays | B430, eight relays |
|---|---|---|---|
| Before R50's and B252's fixes (d5130561) | 4.3 s, 5 of 120 | 4.7 s, 14 of 40 | 5.3 s, 13 of 40 |
| Today's without B410's fix | 5.1 s, 7 of 120 | 4.6 s, 14 of 40 | 6.2 s, 12 of 40 |
| Today's | 2.8 s, none | 5.9 s, 13 of 40 | 6.2 s, 14 of 40 |

B410 is the worse bug, so its fix stays. It needs only one recovery, and the fix ends all of its late runs. B430 also needs relays that flap while they hang, and it broke the promise about as often before.
The price is that its slowest run among three takes 1.4 s longer.

**Test.** `so_does_one_that_said_it_was_well_while_it_hung` is expected to fail.
