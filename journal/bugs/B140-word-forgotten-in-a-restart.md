# B140: after a restart, a gateway ignored the one that showed that it had missed an epoch

**How it showed.** In an attack on [B100](B100-gateway-away-for-an-epoch.md). Two of three gateways missed an epoch and took each other's word. One's agent restarted.
Then the third answered and showed that epoch, but the restarted one went on leading NAT ports to their old tenant.

**Cause.** Only the process knew that its note was trusted on another's word.

**Fix.** A process that finds the note of the present restore takes it that this may be so, while the hold-down lasts.

**Test.** `one_that_had_the_missed_epoch_outweighs_the_other_after_a_restart_too` failed before.

**Cost.** One that has missed an epoch in less than a hold-down also goes out of service, if it restarts before the hold-down ends. No format changes.

**Attacked.** In a unit test with a gateway that had no address in use. It was still deaf: see [B203](B203-restart-with-an-empty-note.md).
