# S42: an API server did not start without its `--dir`

**How it showed.** It exited if it could not create the folder, as on a full disk. On a disk that hung it neither started nor ended.

**Cause.** The note of [S16](S16-reads-from-a-lost-history.md) was read on the way in, and written on a thread that the runtime waits for.

**Fix.** Both happen on a thread of their own. After 5 s, or an error, the server warns and goes on without a note. Each save creates the folder.

**Test.** `a_server_starts_and_ends_although_its_disk_hangs_or_cannot_be_written`.

**Cost.** Such a server knows only what one without `--dir` does. A mistyped `--dir` is a warning.
