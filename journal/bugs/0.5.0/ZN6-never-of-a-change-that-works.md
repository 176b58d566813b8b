# ZN6. The benchmark said "never" of a change that worked

- **Found by:** an outside test of returning zones.
- **How it showed:** after an outage of 25 s, 3 of 12 boots "never" took effect, in a run without a violation.
- **Cause:** a change needs five passes in a row, and the pause between probes is a fifth of the time so far. So the run ended first.
- **Fix:** once a change is over a second old, each pass sends the next probe at once. The time of the change is still that of the first of the five.
- **Test:** the outside test's workload.
