# R10: a catch-up of over 15 s never ended

**How it showed.** A host that needed 2.6 MB over 1 Mbit/s was cut off every 15 s, and began again.

**Cause.** The relay called a stream stuck while any of a batch was unsent.

**Fix.** The 15 s count from the last progress, and the relay tries to write once more before it gives up.

**Test.** `a_stream_that_is_being_read_is_not_stuck_however_long_that_takes`.

**Cost.** A slow agent holds its one batch in the relay's memory for longer.
