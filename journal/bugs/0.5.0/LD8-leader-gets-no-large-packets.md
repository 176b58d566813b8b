# LD8. A leader with a wrong MTU was never replaced

- **Found by** an outside test that played other reports' leads.
- **Seen:** packets of over 1,400 bytes to the leader were dropped. All writes stopped, and the leader looked well.
- **Cause:** every probe was small.
- **Fix:** followers also send the leader 10 kB that it echoes, and count two misses as silence. A client takes a new connection only once the same has passed.
- **Test:** the cases LD8a and LD8b, in which ten large writes took 3.5 s.
- **Cost:** 17 kB a second each way for each follower.
