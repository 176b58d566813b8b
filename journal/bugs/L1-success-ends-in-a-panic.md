# L1: a command that had succeeded ended in a panic

**How it showed.** With its output on a closed pipe or a full disk, `backup` and `new-epoch` did their work and exited with 101. A script would take that for a failure,
and might restore twice. `restore`, `enrol`, `retire` and `force-start` print in the same way.

**Cause.** [F6's fix](F6-silent-exit.md) covered commands that print an answer. These used `println!`, which panics.

**Fix.** Their closing line, and the line of an error, may be lost without changing the exit code.

**Test.** `a_command_whose_reader_has_left_ends_with_its_own_verdict`.

**Cost.** None.

**Broken again.** `capture` panicked if its standard error could not be written, and `hash-password` if its output could not. The first now goes on, and the second fails with 4.
Test: `a_capture_goes_on_although_nobody_reads_its_remarks`.
