# X6. After an interrupted import, the next one undoes confirmed edits

- **Found by:** an outside test of the other tests' leads.
- **How it showed:** An admin's deleted rule came back, and Nova's move was undone.
- **Cause:** Only members were shut out, and an unfinished project has no fingerprint.
- **Fix:** Any request that changes an imported resource of an unfinished project gets 409. Saving the fingerprint with each write cannot work, since some are in other tenants. Edits there and an import's beginning guard each other.
- **Test:** `nobody_edits_what_the_rest_of_an_interrupted_import_would_undo`.
- **Cost:** Such a project's VMs cannot move until its import has ended.
