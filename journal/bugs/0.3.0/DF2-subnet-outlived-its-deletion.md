# DF2. A subnet was still there after its deletion had got 204

- **Found by** an outside test of [the attempt at A21](A21-guests-tags-pin-a-subnet.md).
- **Seen:** a read then got 200, and 880 of 1,200 ports still had their addresses. That server had been cut off from the store for a second.
- **Cause:** a regression. Whether the reply must wait for further steps went by the server's view before the write, which was older than the one that decided it.
- **Fix:** that attempt is taken back.
- **Test:** the case DF2.
