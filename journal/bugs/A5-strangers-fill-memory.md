# A5: a stranger fills an API server's memory

**How it showed.** 100 connections without a login took over 800 MiB.

**Cause.** Wrong passwords waited in line with their bodies unread, and on HTTP/2 each unread frame keeps a whole read
buffer.

**Fix.** A body is copied out while its request waits, for a login, for Keystone or at its project's gate. Bodies of
unknown callers share 64 MiB. One that finds no room is dropped and gets 429, but its login goes on, so the retry need
not wait. At most 512 logins wait for long.

**Test.** `a_body_that_waits_keeps_no_read_buffer_and_only_the_bytes_that_it_has_room_for`,
`only_so_many_attempts_wait`.

**Cost.** Under such a flood, a first write with a new Keystone token can get one 429.

**Broken again.** On HTTP/2 a header field can be sent as one byte, and takes a hundred times that. 78 connections whose logins never sent their bodies took
1.3 GiB for 18 MiB sent, or 2.4 GiB with distinct names. A head also kept its whole read buffer. Now a head is copied out, and a request counts towards
`--max-connections` by what it holds. The same floods peak at 164 and 622 MiB. Test: `a_request_with_a_large_head_counts_as_many`. A request with a large or chunked body counts three times.

**And again.** Frames were decoded before any was counted, and a head that never ends was not counted at all: 3,000 of those took 644 MiB, and more took more.
Now a stranger is read 2 KiB at a time, and charged for the most that those bytes can become. All strangers share 8,192 units of the load, and the connections
that have held most for longest are closed. The first try forgot that a closed connection's requests keep their memory until their tasks run, and peaked at 3.7 GiB.
So strangers on HTTP/2 are not read while much is waiting to be freed. The flood on 78 connections now takes 32 MiB, and nine kinds on up to 18,000 take 200 MiB at most (dev profile).
Test: `strangers_hold_a_fixed_amount_on_any_number_of_connections`. Only 8,192 connections, or about 500 on HTTP/2, can be logging in at once, and under a flood a new one on HTTP/2 waits.
