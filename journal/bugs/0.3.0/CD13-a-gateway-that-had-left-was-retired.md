# CD13. A running gateway was retired after it had left for an unheard relay

- **Found by** an outside test of [the fix for BD5](BD5-a-running-gateway-is-retired.md).
- **Seen:** the gateway and every host had left for a relay that the only running server missed. `meshgate retire` took the gateway without `--force`.
- **Cause:** as in [CD1](CD1-a-move-was-called-off-beside-an-unheard-relay.md), a departure counted as a death.
- **Fix:** beside any missing relay, some host must have said that it does not hear the gateway.
- **Test:** the case CD13.
