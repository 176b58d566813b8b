# B1-6. A forced start hung beside a running member of 0.5.0

- **Found by** an outside test of the fix for [LD3](LD3-interim-copy-lacks-a-write.md).
- **Seen:** the command got no answer, and its order then blocked `give-up`.
- **Cause:** since [KN28](KN28-forced-start-serves-the-old-epoch.md), running members must take the order too. An old one cannot, and was asked for ever.
- **Fix:** the order is refused, and the operator is told to upgrade or stop that member.
- **Left:** running relays of 0.5.0 are no witnesses, so QS1 lasts until they are upgraded.
- **Test:** only the outside test's script.
