# DB3. A port without a fixed IP got no metadata

- **Found by** an outside test of the guests' services.
- **Seen:** such a guest asked from its link-local address, and got 404.
- **Cause:** Nova is told the port's first fixed IP in place of a link-local source, and there was none.
- **Fix:** it is then told that source.
- **Test:** the case DB3.
