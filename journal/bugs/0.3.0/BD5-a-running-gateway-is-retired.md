# BD5. A running gateway was retired

- **Found by** an outside test of the fixes to the operator's tools.
- **Seen:** `meshgate retire` took a running gateway without `--force`, at a server that missed the relay of that gateway and of every host.
- **Cause:** `require_silent` took having asked no host for silence.
- **Fix:** it answers 503 while the gateway or a host is [out of sight](Q5-deaf-api-server.md#what-a-server-may-conclude-from-silence). One exception keeps a dead gateway removable beside a dead relay:
  no other server hears that relay, and some host has said that it does not hear the gateway.
- **Test:** the case BD5.
- **Cost:** while a relay is dead and no host answers, a gateway can be retired only with `--force`.
