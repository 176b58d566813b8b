# B30: a gateway that one restore had erased gave replies to another tenant after the next

**How it showed.** A reader looked for other roads to [N65](N65-address-taken-back-while-it-rests.md). The wrong backup lacks a gateway, and gives an address to an earlier tenant.
A hold-down later the right backup brings back the gateway and the address's later tenant. With real processes, 658 replies for the one tenant reached the other (promise 2).

**Cause.** The other gateways stop waiting for an erased one once a relay has told it, and then carry the address for its new tenant. The erased one keeps its config, which had been confirmed.
At the second restore it took that for the config from just before, so it saw no change of tenants and rested nothing.

**Fix.** It notes the first later epoch that a relay tells it of. If its next config is of a still later one, it cannot tell who had which address, like a gateway with an empty disk.

**Test.** `a_gateway_that_an_epoch_has_erased_does_not_know_who_had_an_address_in_it`, `nor_does_it_forget_that_epoch_when_it_starts_again` and the episode `gateway_skips_an_epoch` failed before.

**Cost.** That gateway stays out of service for the second restore's hold-down, even if the first was a moment ago. If the wrong backup lacked every gateway, so does all traffic to the outside.
`restore.note` has the field `told_epoch`, which 0.1.0 cannot read. It is set only while the gateway is erased.

A gateway that is never told, and is retired instead, comes back only if the retirement is lost. That is [T4](release-0.2.0.md#known-issues).
