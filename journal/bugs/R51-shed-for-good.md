# R51: a connection that a stall had shed never got in

**How it showed.** In `corvale-failover` at 4,000 hosts, 180 SYNs of one bad second had no answer in 10 s, while nearly all newer connections worked at the first try.

**Cause.** Found by reading; those SYNs were not traced. Once an agent has been starved, it sheds further tries from an average wait of 25 ms, and first tries only from 40.
A busy agent can stay between the two for long. At 35 ms it takes every new connection, and one further try in 17.

**Fix.** 2.5 s after a connection was first shed, its tries count as first ones again. That holds for ten a second and 30 in a burst, so the retries of a surge still do not prolong it.
A full link gets no such rule: it was tried, and made its queue longer.

**Test.** `the_connections_of_a_stall_get_in_with_new_ones_but_those_of_a_surge_do_not`.

**Cost.** An overloaded agent may take on ten more connections a second. One that has shed hundreds in a stall still loses most.

**Attacked.** One tenant's surge took the others' second chances: [B4](B4-surge-takes-all-second-chances.md).

**Since.** This mechanism and its tests are gone. An agent now [sheds only what its own load delays](../shedding.md).
