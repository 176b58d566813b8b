# T3-2. UDP flows that found no room stayed dead, and then got a second port

- **Found by:** an outside test of moves at the limits.
- **How it showed:** a VM with 7,000 UDP sockets moved to a host whose table was full for 6 s. 714 sockets were silent for 195 s, and then left from new public ports.
- **Cause:** the host tried once to put in each flow that the gateways reported. After a refusal it threw the report away, and only waited for that flow to expire.
- **Fix:** such flows wait in the same `Overflow` as a move's TCP connections, and go in as room comes. The table is whole once none waits.
- **Test:** `datagrams_that_found_no_room_at_a_move_go_on_by_their_ports_once_there_is_some`.
- **What is left:** a table that stays full for over 3 minutes still ends those flows, as [the known issue](../../../docs/known-issues.md#a-new-public-port-after-3-minutes-of-drops) says.
