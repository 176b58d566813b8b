# A5: a stranger fills an API server's memory

**How it showed.** 100 connections without a login took over 800 MiB.

**Cause.** Wrong passwords waited in line with their bodies unread, and on HTTP/2 each unread frame keeps a whole read
buffer.

**Fix.** A body is copied out while its request waits, for a login, for Keystone or at its project's gate. Bodies of
unknown callers share 64 MiB. One that finds no room is dropped and gets 429, but its login goes on, so the retry need
not wait. At most 512 logins wait for long.

**Test.** `a_body_that_waits_keeps_no_read_buffer_and_only_the_bytes_that_it_has_room_for`,
`only_so_many_attempts_wait`.

**Cost.** Under such a flood, a first write with a new Keystone token can get one 429. Each connection's own buffers are
still bounded only by `--max-connections`.

**Broken again.** On HTTP/2 a header field can be sent as one byte, and takes a hundred times that. 78 connections whose logins never sent their bodies took
1.3 GiB for 18 MiB sent, or 2.4 GiB with distinct names. A head also kept its whole read buffer. Now a head is copied out, and a request counts towards
`--max-connections` by what it holds. The same floods peak at 164 and 622 MiB. The second is still high, probably because a connection's waiting frames are all
decoded before any is counted. Test: `a_request_with_a_large_head_counts_as_many`. A request with a large or chunked body counts three times.
