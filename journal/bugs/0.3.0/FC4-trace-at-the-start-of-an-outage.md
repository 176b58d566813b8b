# FC4. A trace in the first moments of an outage got 503

- **Found by:** an outside test of the fix for [EC10](EC10-trace-at-a-cut-off-server.md).
- **How it showed:** all store members were killed, and a trace that was asked for at once got 503 after 2.8 s. Five seconds later it worked.
- **Cause:** a wrong guess that a read of the store takes 4.5 s to fail. It may fail before any copy counts as stale, at 3 s.
- **Fix:** after a failed read, the server looks for an outage no sooner than 3.5 s after it began. `/wait` shares that.
- **Test:** the case FC4.
- **Cost:** a server that is cut off takes at least 3.5 s to say 503.
