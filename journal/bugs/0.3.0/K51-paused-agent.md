# K51. Twice, a paused agent never went on (not reproduced)

- **Found by** [earlier storms](../register-10-paused-agent.md).
- **Cause:** unknown. [T2](T2-unread-device.md) also followed a pause, but nothing shows that it is the same.
- **Fix:** none was attempted. No test fails, so none can be expected to.
