# A packet passes a stale receiver on a shared network (the check was wrong)

- **Found by** a sweep of the simulator.
- **Seen:** seed 9000281001882 failed the check `stale-receiver`.
- **Cause:** the receiver's host was cut off at 3.2 s. Its port was deleted at 4.1 s, and a restore brought it back at 4.7 s. The sender's host had the restored config, which allows the packet that it sent at 6.4 s. The check judged the receiver by the sender's version of 1.7 s before, which was the erased one without the port.
- **Fix:** the check also accepts the first version after a restore that the other end holds. Nothing else is excused.
- **Test:** none. The seed draws another run on today's code, so the mended check has not been played on that history.
