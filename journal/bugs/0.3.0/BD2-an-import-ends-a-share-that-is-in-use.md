# BD2. An import ends a share that is in use

- **Found by** an outside test of the fixes to the import.
- **Seen:** [The known issues](../../../docs/known-issues.md#an-import-ends-a-share-that-is-in-use) say how it shows. It is open.
- **Cause,** as read in the code: A regression of 13aafa43: `rbac/users.rs` excuses every user during an import, and not only imported ones. A fix was not attempted.
- **Test:** the case BD2.
