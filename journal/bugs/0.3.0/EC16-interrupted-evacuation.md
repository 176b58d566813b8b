# EC16. An interrupted evacuation leaves inactive bindings

- **Found by** an outside test of the operator's tools.
- **Seen:** after Ctrl-C and a second run, 7 to 13 of 200 ports had one. No request was seen to fail for it.
- **Cause:** a run plans only from active bindings, and picks its targets anew.
- **Fix, in 0.5.0:** after SIGINT or SIGTERM it begins no move, and finishes those under way. A second run cannot clean up instead, since a binding does not say who has made it.
  The first attempt took the number of finished moves from the progress bar, which sets that to its length when it ends. It reported 200 of 200 as moved, and the case caught that.
- **Test:** the case EC16.
