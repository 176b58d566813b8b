# K56. Some half-dead nodes stay in use (open)

- **Found by:** [an earlier look](../../half-dead.md#looked-at-and-left).
- **How it shows:** see [the known issue](../../../docs/known-issues.md#waits-that-are-not-bounded).
- **Cause:** a gateway's probes are small, and stay in the underlay. An API server's `/healthz` does not time its answers.
- **Fix:** not attempted. One fault causes it, so it is a bug. Probes as large as the largest network's frames would show the first kind.
- **Test:** the case K56, which is expected to fail.
