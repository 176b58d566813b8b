# A1. One status tree takes an API server's memory

- **Found by:** an outside test of the API.
- **How it showed:** 2,000 listeners with one pool of 8,192 members grew the server by 2 GiB.
- **Cause:** The pool was built for each listener, and actions counted as cheap reads.
- **Fix:** Its size is added up first, and over 16 MiB it gets 400. Each pool is built once. Every action but a port's waits its turn as a costly read.
- **Test:** `a_status_tree_that_would_be_too_large_is_refused_before_it_is_made`.
- **Cost:** None.
