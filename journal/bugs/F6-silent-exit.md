# F6: a command fails and exits with 0

**How it showed.** `force-start` printed nothing and exited with 0, once in 57 runs.

**Cause.** Any broken pipe, a socket's too, was taken for the reader of standard output having left. That also turned
the 1 of `status | head` into 0.

**Fix.** Only a write to standard output excuses it, and the command then ends with its own verdict.

**Test.** `a_broken_socket_is_no_success`, `status_fails_for_a_dead_api_server_even_if_nobody_reads_it`.

**Cost.** None.
