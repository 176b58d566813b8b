# EC14. An import does not leave a hung API server

- **Found by** an outside test of the operator's tools.
- **Seen:** it failed after 60 s, and never asked the second server.
- **Cause:** one attempt may take 60 s, for a large inventory or rehearsal, which is all of its patience.
- **Fix, in 0.5.0:** the import first asks all servers for their status, as the other tools do, and begins with the best. A server that hangs later still fails the run, which can be repeated.
- **Test:** the case EC14.
