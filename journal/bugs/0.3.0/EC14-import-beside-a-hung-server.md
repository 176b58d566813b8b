# EC14. An import does not leave a hung API server

- **Found by** an outside test of the operator's tools.
- **Seen:** it failed after 60 s, and never asked the second server.
- **Cause:** one attempt may take 60 s, for a large inventory or rehearsal, which is all of its patience.
- **Open, and not attempted.** Asking the next server after that would still cost a minute for each batch. The client should stay with the server that last answered.
- **Test:** the case EC14, an expected failure.
