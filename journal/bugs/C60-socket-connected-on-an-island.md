# C60: a connection from a host that missed the move took its socket's last translation (partly open)

**How it showed.** Simulator seed 3500046060372. A TCP connection that the server knew by a floating IP sent data from a source NAT port.

**Cause.** It is [C42](C42-host-that-missed-the-move.md)'s history, with a flow that its fix trusted.

1. B and one gateway hear only each other, and their config lags. It has the port on B, with a floating IP that is gone.
2. The guest runs on A, and connects a socket through the other gateway.
3. A move to B is prepared. B serves the guest under its old binding, and asks nobody. The guest connects the same socket anew, from the floating IP, which needs no range.
4. The move is rolled back. A was never asked, so its table is taken. A flow passed any segment of its VM, so the new connection left by the old one's port.

**Fix.** The TCP flows of an unfenced table become *suspect* beside a move to a former host. The VM's next segment must have one number within 1 MiB of the flow's, and the other within 16 MiB.
That clears the mark, and a SYN opens a new flow as ever. While the move is pending every segment is checked, since the guest may leave and fall back at any time. The flows are marked again when
the move ends or the stay is fenced. A flow that has only its SYN takes no answer until the guest repeats that.

Making those flows doubtful (rule 10) was built first. About one seed in 100 then lost a connection, several times as many as before: an older table barred the flow, or no number was exactly right.

**Still open.** Numbers that are near by chance, once in 130,000 times, or because both ends [repeat theirs](C41-offers-and-doubts.md). A guest that alone repeats its number is caught 127 times in 128.
Dropping whatever the numbers would end every connection of a guest whose move to a dead host is given up beside a dead gateway. And if A has not heard of the move, it suspects nothing, which is what is left of C42.
Checking every segment of every flow would close that, but a copy that was made ahead of a move has old numbers, so busy connections would end in ordinary moves.
`nor_does_one_whose_numbers_repeat` and `nor_does_one_whose_move_nobody_hears_of` are expected to fail. For a pending FIN see [B176](B176-any-number-beside-a-fin.md). The model does not have this rule.

**Test.** `a_connection_from_an_island_gets_no_translation_of_its_sockets_last_one` failed before, on six ways back, and so did the seed in `nor_do_those_that_once_did`.
`a_guest_that_never_leaves_for_the_island_keeps_its_connection` guards the cost.

**Cost.** Beside such a move a handshake may need one more SYN. A connection ends if the flow's numbers are that far out of date, as when it was busy during the move before and has been idle since.
Of 6,000 seeds from 55,000,000 none gave a wrong answer, and 13 lost a connection, where 9 did before this and C42's second fix. Two of the four fail with that fix alone.
The other two were [B91](B91-late-segment-spoilt-the-next-connection.md). For large windows see [B90](B90-large-windows-beside-a-move-back.md).
The mark is a bit that only handshakes used, so no format changes. Release 0.1.0 ignores it, and never clears it: see [B175](B175-mark-that-the-first-release-leaves.md).
