# CA5: the process of a called-off move took its guest's table

- **Found by** an outside check of every promise. It broke `features_in_a_storm` at seed 7311.
- **Seen:** A live migration was called off. The port was later bound to the same host, and the guest resumed there. It had lost its datagram flows, so as a member it took no new UDP for 192 s.
- **Cause:** An agent watches no device of a port that is not placed on its host. So it never said that the first process had ended. At the next binding that run took the table, and the real one counted as a fall back.
- **Fix:** A run that still awaits its guest is detached when its port leaves the host. If it lives on, the agent attaches it again with the port.
- **Rejected:** detaching every run at that moment. A guest may run on while it is unbound, and its flows are kept only while it is attached.
- **Test:** `the_process_of_a_move_that_was_called_off_takes_no_table_at_a_later_binding`, and the case CA5.
