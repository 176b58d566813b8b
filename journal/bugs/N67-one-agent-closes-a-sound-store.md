# N67: a starting API server closed a sound store on one agent's word

**How it showed.** By reading, in a review of N66's fix. It needs a store in epoch 0, one agent that a relay names as ahead, such as a stolen one, and an API server that takes over a second to read the store.

**Cause.** Agents are believed if they are as many as the store's hosts. A server that has yet to read the store knows of no hosts, but it already hears relays and does its upkeep, which closes the store.

**Fix.** No agent counts as ahead until the store has been read.

**Test.** `a_server_that_has_yet_to_read_the_store_believes_no_agent`.

**Cost.** None. Reading the store already dropped those names, and relays repeat them.
