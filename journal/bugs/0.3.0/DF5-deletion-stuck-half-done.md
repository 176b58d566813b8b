# DF5. A subnet's deletion stuck half done

- **Found by** an outside test of [the attempt at A21](A21-guests-tags-pin-a-subnet.md).
- **Seen:** 1,400 members with long tags named the subnet. Its deletion got 504, and 960 of 1,200 ports lost their addresses for good. Every new subnet of that project then got 504 or 429.
- **Cause:** a regression. The steps counted only ports. The last one also rewrote every member, and was too large.
- **Fix:** that attempt is taken back. No release had it.
- **Test:** the case DF5.
