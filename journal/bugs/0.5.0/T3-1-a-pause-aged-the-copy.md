# T3-1. A pause of the old host aged the flows that were copied ahead

- **Found by:** an outside test of moves at the limits.
- **How it showed:** a move was prepared, and the old host's agent was stopped for 30 s. After the move, 19 of 20 UDP sockets were seen from a second public port.
- **Cause:** a host's clock stops in its own pause, and the new host's clock goes on. The copy there thus aged, while the old host called those flows unchanged. They were imported as expired, into a table that counted as whole.
- **Fix:** the epoch of a copy includes the instant at which the old host last woke. So after a pause it sends every flow again, as after a restart.
- **Test:** `a_pause_of_the_old_host_does_not_age_the_flows_that_were_copied_ahead`.
- **Cost:** one more whole copy for each move that is prepared during a pause.
