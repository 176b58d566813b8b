# XD7. Threads used up a proxy's memory before it served

- **Found by** an outside test against other software's documents.
- **Seen:** with 32 threads and 256 MiB, HAProxy never answered.
- **Cause:** the limit counts reserved addresses, and each thread reserved a stack of 8 MiB.
- **Fix:** a stack has 512 KiB.
- **Test:** `the_most_threads_serve_in_the_least_memory`.
