# B132: a restart gave a released address back to its former tenant

**How it showed.** [B73](B73-host-with-the-release.md)'s second fix left it open. A host had told a gateway on an old disk that an address was given up, and was then cut off. The gateway restarted, and delivered to the former VM again.

**Cause.** It kept what it had heard only in memory.

**Fix.** It keeps that in `restore.note`, beside a veto, until its config has the release or a current relay confirms it. Like a veto, it is lost if the agent dies before its next turn to save.

**Test.** `a_gateway_still_does_without_an_address_after_a_restart` fails without it.

**Cost.** The note has the field `given_up`, which is empty at other times. Earlier builds cannot read a note that has it, so let a relay come back before a rollback. A stolen host's word also outlasts a restart, as its veto does.
