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

## What a server may conclude from silence

That left three rules: a port's status trusted a departure, a move trusted nothing ([BD6](BD6-a-move-stays-prepared-beside-a-dead-relay.md)), and a retirement trusted everything ([BD5](BD5-a-running-gateway-is-retired.md)).
Each was wrong in one of two histories that a server could not tell apart: the missing relay is dead, or serves the other servers.

Each server now tells its relays which relays it hears, and each relay tells it whether another server hears more. `View::is_out_of_sight` is the one rule. A relay or a server of 0.3.0 says nothing, which counts as "may hear more".
The test is `a_host_that_leaves_for_a_relay_which_the_server_misses_is_not_called_down`. It costs a short message on each link five times a second.

Saying `N/A` for every absent host was weighed: beside one dead control machine, no dead host's port would ever read `DOWN`. So was a record in the store. It needs a heartbeat of each server there, or a dead one's word would stand for good.

**Open.** Two servers with no relay in common do not learn of each other. With three relays that takes three cuts. `a_host_that_leaves_for_a_server_which_shares_no_relay_with_this_one_is_not_called_down` is expected to fail.
