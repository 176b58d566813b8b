# DF6. Ports that fit into one change still pin a subnet (open)

- **Found by** an outside test of [the attempt at A21](A21-guests-tags-pin-a-subnet.md).
- **Seen:** a guest's 10,000 bound ports took just under 14 MiB, and the owner's DELETE got 413.
- **Cause:** that attempt left 2 MiB for those ports' releases and Nova's events, which need more.
- **Why it is open:** the attempt is taken back, so this is an instance of A21.
- **Test:** the case A21 is expected to fail.
