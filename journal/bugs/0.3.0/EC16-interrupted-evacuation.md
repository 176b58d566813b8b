# EC16. An interrupted evacuation leaves inactive bindings

- **Found by** an outside test of the operator's tools.
- **Seen:** after Ctrl-C and a second run, 7 to 13 of 200 ports had one. No request was seen to fail for it.
- **Cause:** a run plans only from active bindings, and picks its targets anew.
- **Open, and not attempted.** A binding does not say whether an evacuation or Nova has made it.
- **Test:** the case EC16, an expected failure.
