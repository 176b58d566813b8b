# Q6. A restarted API server answered 409 `UpgradeInProgress` in a cloud that was not upgrading

- **Found by:** a second outside test of the API.
- **How it showed:** until a relay had reported. The refusal was saved under its key. Beside 0.2.0, the same gap let a feature through.
- **Cause:** an unknown format was taken for the oldest by one check, and for no upgrade by the other.
- **Fix:** such a server goes by [the store's record](P9-feature-during-upgrade.md). Without one, the write waits for a relay, and gets 503 after 4 s.
- **Test:** `a_server_that_has_heard_no_relay_goes_by_the_store`.
- **Cost:** none.
