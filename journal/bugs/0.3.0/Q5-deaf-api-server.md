# Q5. An API server that heard no relay called off a finished move

- **Found by:** a second outside test of the API.
- **How it showed:** the guest had no network. That server also shows every agent as dead and every port as `DOWN`, and stays healthy.
- **Cause:** it took its own deafness for the absence of the new host.
- **Fix:** without a linked relay, a move's whereabouts are unknown.
- **Test:** `a_server_that_hears_no_relay_calls_off_no_move`.
- **Cost:** none.

## The reads

Such a server now shows a bound port as `N/A`, the one status of Neutron's that claims nothing, and an agent's `alive` as null. `a_server_that_hears_no_relay_calls_no_running_vm_down` and the case Q5a show that.
A 503, or a failing `/healthz`, was rejected: the server cannot tell its own cut from the death of all relays, in which the API must go on. Keeping the last status would call a stopped VM `ACTIVE`.

## One missing relay (B3)

An outside test under faults showed both bugs at a server that missed only one of three relays, and a false 409 for a binding on a provider network. The first fix had asked only whether *any* relay was heard.
Now no move is called off by a PUT while a relay is missing; deleting the binding still does that. An absent host is then unknown, unless it was seen to leave. A host that dies with its relay reads `N/A` until that is back.
The tests are the cases B3a and B3b, `a_server_that_hears_only_another_relay_calls_off_no_move` and `a_server_that_hears_only_another_relay_calls_no_running_vm_down`.

**Open.** A host that was seen to leave may have gone to the missing relay. Saying `N/A` there too was weighed and not built: beside one dead control machine, no dead host's port would ever read `DOWN`.
Only the other API servers know, and they do not talk to each other. `a_host_that_leaves_for_a_relay_which_the_server_misses_is_not_called_down` is expected to fail.
