# A20. A guest's trace told of other projects' listeners and private addresses

- **Found by:** review.
- **How it showed:** A guest's trace to another project's VIP ended differently on a listener's port. One into the owner's private network ended differently for an address in use.
- **Cause:** A balancer's refusal had no step, so it passed for the sender's own. The sender's `egress` step was there only if the router had found a port.
- **Fix:** After such a refusal the trace has the sender's own verdict, then a step that names the balancer or the router. A tenant is shown only the first.
- **Test:** `a_guests_trace_finds_no_listener_and_no_private_address_of_another_project`.
- **Cost:** None.
