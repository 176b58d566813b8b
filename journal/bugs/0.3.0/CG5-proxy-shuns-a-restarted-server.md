# CG5: a proxy shuns a restarted API server

- **Found by** an outside test of the late fixes.
- **Seen:** It stayed with a server that took 2 s, beside a healthy one.
- **Cause:** As read in the code, one failure counts as slow for 10 minutes. Before K56's fix it never left a slow server.
- **Open,** and not attempted. The case CG5 is expected to fail.
