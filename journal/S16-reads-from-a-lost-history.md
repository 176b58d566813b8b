# S16: servers answered from a history that the store had lost

**How it showed.** After the store had gone back, a server that "ignored" it answered 200 without newer writes. One that restarted forgot, and served the older store as the truth.

**Cause.** A read accepted any view that was not behind the store. That the store had gone back was known only in memory.

**Fix.** A read fails if the store is behind what the feed has seen. A server that notices *closes* the store, in the epoch key, so that all others stop too, also after a restart. If all servers have restarted, the agents show it: most of them, or five, are believed, so that a stolen one cannot stop the API. An operator then restores, or runs `meshgate new-epoch`.
A store that goes back while all servers restart still answers until the agents reconnect. Nobody who could tell has been heard by then; see S5.

**Test.** `no_server_answers_from_a_store_that_went_back_until_a_new_epoch`, `agents_close_a_store_that_came_back_old_and_then_follow_its_new_epoch`, `only_most_agents_are_believed_that_the_store_has_gone_back`.

**Cost.** The API is down until an operator acts. Five stolen agents that are not retired could cause that. 0.1.0 cannot read a closed store.
