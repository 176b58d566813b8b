# CD11. A holder from a rollback counted for all earlier times

- **Found by** an outside test of [the fix for CB1](CB1-whois-under-a-wrong-clock.md).
- **Seen:** a server's clock had once been set back, and the server then ran 0.3.0 for a while. A holder from that time was named for earlier times too.
- **Cause:** a regression. 0.3.0 notes no era, so its rows counted as begun in the first.
- **Fix:** triggers note the eras, and 0.3.0 fires them too.
- **Test:** the case CD11.
