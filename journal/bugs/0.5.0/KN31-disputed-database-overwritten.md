# KN31. A disputed database could be deleted

- **Found by** the project's own list of known bugs; the ways were read in the code.
- **Seen:** a database that may be the only sound one was deleted if room was short, or overwritten by the next that gave way. The dispute then ended in silence.
- **Cause:** there was one name for all such copies, and a failure to keep one was ignored.
- **Fix:** each gets a name of its own, and nothing replaces it unless it has been kept. An alert lasts until the operator removes it.
- **Test:** `no_disputed_database_is_deleted_or_overwritten_by_the_next` and `a_disputed_database_is_kept_when_the_leaders_takes_its_place`.
- **Cost:** such a member needs room for two databases before it rejoins.
- **Also weighed:** refusing the leader's database for as long as the dispute lasts. That member could then never catch up, and so never be compared again. Which database is sound [cannot be told](../0.3.0/K25-copied-damage.md).
