# N60: just after a restore, a port of 0.1.0 could not be bound to a healthy host

**How it showed.** The contract's `backup_of_previous_release`, seed 43, did not finish. 0.2 s after the API server had loaded the restored store, a binding got 409
"That host is not connected, or is behind". Nova does not repeat that, and the guide binds ports at that moment. An API server's start did the same.

**Cause.** [X5](X5-names-made-to-collide.md)'s fix wants word from the host since the server loaded the store, and refused at once without it.
Under an `Idempotency-Key` the refusal was saved too, so every retry got it again.

**Fix.** The rule is the same. But such a write is now put aside, once a read has shown that the server's copy is current. It is decided again whenever a host has been heard, and other writes pass it.
At 4 s it gets 503, which is not saved under its key. A first fix decided it again at each tick. It then took turns that it did not use, and other servers' writes waited for those.

**Test.** `a_binding_waits_for_a_host_that_is_about_to_reconnect` and `a_binding_that_has_waited_in_vain_can_be_repeated_under_its_key` failed before.
`a_binding_that_waits_takes_no_turn_from_another_server` and `a_binding_that_another_server_has_made_does_not_wait` failed with the first fix.
On real processes, 400 bindings to a dead host were answered within 4.2 s, and their tenant's other writes took at most 41 ms. Seeds 43 and 45 pass.
X5's tests now let the whole wait pass, and expect 503 and an unchanged store where they expected 409.

**Cost.** A binding to a host that is really away takes 4 s to fail. A host that needs longer to come back still causes a 503.
