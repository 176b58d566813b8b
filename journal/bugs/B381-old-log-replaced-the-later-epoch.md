# B381: an old log made a host forget the later epoch in its note

**How it showed.** In an attack on [B320](B320-hosts-forgot-the-missed-epoch.md). A host's agent restarts with its note, but on a log from before the missed epoch.
It no longer showed that epoch, and the gateway that had skipped it went on serving (promise 2).

**Cause.** On taking the present epoch it kept the signature from the log in place of that from the note.

**Fix.** It keeps the later of the two.

**Test.** `an_old_log_does_not_take_the_word_from_a_host` failed before.

**Attacked.** In one process, with hosts that restart twice on only the signature and the present config. They still show the skipped epoch, and make no gateway wait that has skipped none.

**Cost.** If damage raises the epoch in a note, that host proves no earlier epoch until it reboots, or with B420 until its notes are deleted. No format changes.
