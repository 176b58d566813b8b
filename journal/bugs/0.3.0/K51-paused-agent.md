# K51. Twice, a paused agent never went on (not reproduced)

- **Found by** [earlier storms](../register-10-paused-agent.md).
- **Cause:** unknown. [T2](T2-unread-device.md) also followed a pause, but nothing shows that it is the same.
- **Tried again** on the release programs of 3c00339c, under a load of 60 to 100: `agents_go_on_after_thousands_of_pauses` passed all 6,000 pauses, in 453 s.
- **Fix:** none, since there is no failure to mend. No test fails, so none can be expected to.
