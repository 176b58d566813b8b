# N9: a gateway without a default route stayed withdrawn

**How it showed.** The route to the only recent destination was removed for good. One gateway still answered 503 a minute later, with the same routes as the other.

**Cause.** Recent destinations stand for the outside. A withdrawn gateway gets no traffic, so it learned no new one.

**Fix.** They are forgotten after 10 s in which the kernel has had no route to any.

**Test.** `a_gateway_forgets_destinations_that_have_lost_their_route`.

**Cost.** A gateway without a default route that alone has lost all those routes returns after 10 s. `--uplink-check` names destinations that are never forgotten.
