# The check of the doors judged a held frame by a later config

- **Found by** the simulator's seeds 8000012000195 at 36fdad74, and probably 8000000001111 at 6ba3df88.
- **Seen:** An IPv6 frame left a host with a source that its port no longer had.
- **Cause:** The check's. The frame had passed its door while the address was its own. It then waited for a port of the same host, and followed that port's move.
  It still names the version under which it passed, so its receiver judges it like any packet that was on its way.
- **Fix:** The check judges a frame by its port as of that version. A first fix left such frames out, which an outside reader found too weak.
