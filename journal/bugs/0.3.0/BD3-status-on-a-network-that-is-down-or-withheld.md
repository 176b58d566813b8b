# BD3 and BD4. Status on a network that is down or withheld

- **Found by** an outside test of the fixes to the operator's tools.
- **Seen:** a trunk stayed in `BUILD` while a subport's network was down. A port read `ACTIVE` and passed nothing while a restore withheld its VLAN.
- **Cause:** regressions of 0878bb97 and 106d989e. A trunk had its own idea of which subports are set down, and a port's status did not know the new `is_withheld`.
- **Fix:** `ports::is_up` serves both, and a withheld network's ports read `DOWN`. A trunk with such a subport reads `BUILD`, since that one is to come.
- **Test:** the cases BD3 and BD4.
