# B203: after a restart, a gateway that had had no address in use ignored a missed epoch

**How it showed.** In a unit test, in an attack on [B140](B140-word-forgotten-in-a-restart.md). It had taken the word of one that had missed the same epoch, and restarted. A third then showed that epoch, but it stayed in service.

**Cause.** A trusted note without addresses looks like one whose hold-down is over.

**Fix.** After a restart the hold-down begins again if the note's ports have yet to rest.

**Test.** `so_it_does_if_its_note_names_no_address` failed before.

**Cost.** As for B140. No format changes.

**Attacked.** Its test fails without the fix. By reading, the ports' rest ends only after every gateway has been heard, so a later restart hides no epoch. In 30 unit runs it then restarted up to three times, up to 1,100 s apart, with and without saving its note. It always heeded the third.
