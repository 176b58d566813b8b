# O20: a store that went back was never closed if the relays lived on

**How it showed.** The store was rolled back and the API servers restarted. For as long as it was watched, the API answered 404 for a rule that went on admitting traffic.

**Cause.** Agents are judged by their hellos, against their relay's copy. These agents had relays that held all that they did, and nobody asked the relays.

**Fix.** An API server notes a revision that a relay holds and it lacks. If a later read of the store lacks it too, it closes the store.

**Test.** `relays_that_live_on_close_a_store_that_came_back_old`, `a_relay_that_holds_more_than_the_store_shows_that_it_has_gone_back`.

**Cost.** One relay that lies, or follows another store, can close this one. It could already name five agents.
