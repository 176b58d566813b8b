# KN67. A project that a restore erased was billed as nobody

- **Found by** a review of the known issues, as [EC15](../0.3.0/EC15-an-erased-payer.md).
- **Seen:** a server that was down during a project's whole life billed its bytes to an empty project.
- **Cause:** hosts know a payer by its tenant's id, which is a hash of the project's.
- **Fix:** a restore leaves a key `erased-project/TENANT` for each project that only the live store has. Earlier releases ignore it.
- **Test:** the case `erased_project`.
- **Cost:** one small key for each such project, for good.

**Open in part.** If the store was lost, the restore knows nothing of that project either: `erased_project:wiped` is expected to fail. Hosts are sent no project's id, so keeping it with each meter needs a new field in the stream, the config log and the meters' table. That was not built.
