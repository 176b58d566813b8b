# CG2: a proxy took a quick failure for a quick server

- **Found by** an outside test of the late fixes.
- **Seen:** One API server could not reach Nova, and the other's answers took 0.4 s. Every second metadata request got 502.
- **Cause:** K56's fix noted the short time of a 502, and so went back to that server.
- **Fix:** A 502 or 504 is noted as a failure.
- **Test:** the case CG2.
