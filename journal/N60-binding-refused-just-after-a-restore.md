# N60: just after a restore, a port of 0.1.0 could not be bound to a healthy host

**How it showed.** The contract's `backup_of_previous_release`, seed 43, did not finish. 0.2 s after the API server had loaded the restored store, a binding got 409
"That host is not connected, or is behind". Nova does not repeat that, and the guide binds ports at that moment. An API server's start did the same.

**Cause.** [X5](X5-names-made-to-collide.md)'s fix wants word from the host since the server loaded the store, and refused at once without it.
Under an `Idempotency-Key` the refusal was saved too, so every retry got it again.

**Fix.** The rule is the same. But such a write is now put aside, and decided again at each tick until it is 4 s old. Other writes pass it. Then it gets 503, which is not saved under its key.

**Test.** `a_binding_waits_for_a_host_that_is_about_to_reconnect` and `a_binding_that_has_waited_in_vain_can_be_repeated_under_its_key` failed before.
X5's tests now let the whole wait pass, and expect 503 and an unchanged store where they expected 409.

**Cost.** A binding to a host that is really away takes 4 s to fail, and is decided up to 40 times. A host that needs longer to come back still causes a 503.
