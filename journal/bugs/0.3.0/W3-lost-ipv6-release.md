# W3. External IPv6 addresses were not freed

- **Found by:** an outside test of writes.
- **How it showed:** routers that were made and at once deleted used up a subnet.
- **Cause:** a queue carried its IPv4 claims to its next batch, but not those on prefixes. The release found no claim.
- **Fix:** `Written` holds every kind, and one function replays it. Upkeep releases an address whose holder no longer has it.
- **Test:** `an_ipv6_address_is_released_although_the_feed_has_yet_to_bring_its_claim`, `upkeep_frees_an_ipv6_address_whose_holder_is_gone`.
- **Cost:** each API server checks those claims about once a minute.
