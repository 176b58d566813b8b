# T8: a host that reached no relay stopped forwarding after an hour

**How it showed.** Every datagram was answered for 60 minutes, and none from the 62nd (`no_key`).

**Cause.** Every rotation went on without an absent agent after an hour, even the daily one.

**Fix.** Only a keyring whose old key a thief may know goes on ([N6](N6-keys-ordered-by-clock.md) tells which). The others wait.
`meshgate_api_rotation_awaits` and the alert `MeshgateRotationWaits` name the agent.

**Test.** `a_host_without_a_relay_is_named_and_holds_up_a_daily_rotation_for_hours`. The test that demanded the hour now does so after a retirement.

**Cost.** One dead host keeps all keys from their daily rotation until it is mended or retired. Since 0.5.0, [they pass it after a day](../rotation-and-absent-hosts.md).
