# FC9. `wait` failed on a second server's 503

- **Found by:** an outside test of the fix for [EC11](EC11-wait-at-a-cut-off-server.md).
- **How it showed:** the first server missed one host's relay, and the second was cut off from the store. `meshgate wait` failed after 13 s, although the write was live.
- **Cause:** the command also waits at each server that hears an absent agent, and that one now refused.
- **Fix:** at a server that lacks the store, it reads those agents' revisions from `/status`.
- **Rejected:** keeping the first answer. That would report success while that host lacks the change.
- **Test:** the case FC9.
- **Cost:** up to four `/status` a second at that server. One that lost the store under 3 s ago still counts as fresh, and fails the command.
