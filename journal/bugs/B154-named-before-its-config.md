# B154: a gateway ignored a named address that its config did not have yet

**How it showed.** By reading. An unconfirmed gateway heard that an address was given up, and the witness went. A relay that was itself behind then brought the address's former grant, and the gateway served it.

**Cause.** To bound its memory, it kept only addresses that it had.

**Fix.** It keeps all that is newer than its config, in a list that is [bounded](B151-long-lists.md) in another way. That costs nothing more.

**Test.** `a_gateway_keeps_what_is_named_before_its_config_has_it`.

**Attacked.** Its test fails if only known addresses are kept. Nothing else was found.
