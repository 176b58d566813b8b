# N23: the filter for late segments could hang a connection after a move

**How it showed.** A download went on after its flow was copied. On the new host the server's bare ACK came first. All its later
segments were dropped, while the VM waited for them.

**Cause.** That ACK renewed the flow's timer, and a flow that has changed counts as having exact numbers. Only the VM corrects them.

**Fix.** A segment that passes only because the numbers may be old leaves the flow as it is.

**Test.** `old_numbers_from_a_move_shut_no_server_out`.

**Cost.** If that segment is a FIN, the flow misses it, and stays for a half-closed connection's idle time.
