# B223: neither `status` nor the guide said what ends a gateway's wait after a restore

**How it showed.** In an attack on [B164](B164-majority-switched-off.md). Two gateways said that they were waiting for the hold-down to end, which it never does while the third is dead.
The guide lacked the waits of B162 and B164, and gave 4 minutes for one that takes the hold-down of 20.

**Cause.** The waits were new, and the texts were not changed with them.

**Fix.** The text now says to start or retire a dead gateway, and the guide lists the waits. That costs nothing.

**Test.** None checks the wording. With real processes, the two served 0.1 s after the third was retired.

**Attacked.** A lone gateway that was switched off during a restore gave the new text. It waits for the hold-down, as it did before.
