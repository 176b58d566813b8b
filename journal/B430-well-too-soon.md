# B430: a hung relay that says too soon that it is well is found late (open)

**How it showed.** In the selector's model, in an attack on [B410](B410-well-again-with-a-dead-stream.md). Three relays hung, and flapped between starved and well. One recovered, but its stream stayed dead.
A change took 5.9 s (promise 1), and 4.6 s without B410's fix. Among eight it took 6.2 s either way.

**Cause.** A relay gets one early try in a search. It spent that while it still hung, and the new stream had its 4 s.

**What was tried.** An early try at every turn to well. That still took 5.1 s, with over half as many streams again.

**Test.** `so_does_one_that_said_it_was_well_while_it_hung` is expected to fail.
