# BE6, BE7 and BE8. Restore erases the last host

- **Found by** an outside test of the fixes to moves.
- **Seen:** [The known issues](../../../docs/known-issues.md#restore-erases-the-last-host) say how it shows. It is open.
- **Cause,** as read in the code: These remain of K41. The erased host announces its table only if it keeps the tenant, has met the guest, and is not yet frozen (`migration/erased.rs`). A fix was not attempted.
- **Test:** the cases BE6, BE7 and BE8.
