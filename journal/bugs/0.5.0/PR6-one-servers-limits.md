# PR6. `meshgate status` showed only one server's `LIMITED`

- **Found by** a check of the promises.
- **Seen:** a quota that was met at the second server showed in none of 10 runs.
- **Cause:** only problems were merged.
- **Fix:** the servers' refusals are added up by project.
- **Test:** the case PR6.
