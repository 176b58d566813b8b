# Z6. A second restore undid a retirement

- **Found by:** an outside test of restores.
- **How it showed:** a wiped store got an older backup, and a fleet file without h1. A restore of a newer backup then enrolled h1 again, with its old certificate.
- **Cause:** without a fleet file, a restore kept the agents of both sides, but for retired names. The first restore had never known that name.
- **Fix:** without a file, the live store's agents are the file. A store that is older than the backup needs a real one.
- **Test:** `a_second_restore_brings_back_no_agent_that_the_first_has_left_out`, and the case Z6.
- **Cost:** none.
