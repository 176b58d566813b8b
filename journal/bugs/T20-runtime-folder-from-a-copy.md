# T20: with an old copy of the runtime folder, recorded packets were delivered again

**How it showed.** A gateway's `--runtime-dir` was copied, and put back at a restart in the same boot. 50 of 50 datagrams recorded since arrived twice.

**Cause.** The windows of [T3](T3-replay-after-reboot.md) outlast a restart, and only the boot id vouched for their file. The same held for the other guards.

**Fix.** The folder has an empty file, `seal`, with room reserved beyond its end. No copy has that, and writing over the file frees it. If it is gone, the agent starts without its guards,
as with an emptied folder. `sessions.table` is also emptied if it alone has been replaced.

**Test.** `an_old_copy_of_the_runtime_folder_is_not_believed`.

**Broken again.** The folder itself could be moved aside, and moved back after the agent had run on another. Now `--dir` too notes which `sessions.table` was used last.
The seal's time of change also caused [Y1](Y1-chown-loses-connections.md).

**And again.** Both folders could be moved aside and back, which no file in them can show. The sender can: any other table must have had an answer from it. So a restarted agent now challenges
each sender, and names the last answer that its table took. If that is the last that was given, the floor stays, and no packet is lost. Test: `a_table_that_was_put_aside_takes_nothing_that_another_took_meanwhile`.

**And again.** `cp` of `sessions.table` alone, from a copy made while the agent ran, kept the inode and the last answer. So that file has reserved room too, which `cp` and `rsync --inplace` free.

**And last.** A write into it that sets no length, as by `dd conv=notrunc`, or a snapshot that is rolled back within one boot, leaves no trace. So no window is believed after a restart any more.
The sender names what it has sent since the new process started, which no earlier one can have taken. It keeps the times of its last four bursts for that. It reckons the start back from the challenge, which holds if its clock gains,
and on from an earlier process's word, which holds if its clock stands still. The later one counts. A sender of 0.1.0 has to leap again. Refusing all that was sent before the answer would be simpler, but would lose
each peer's first packet after every restart, however much later that comes in a session.
Tests: `a_table_that_is_rolled_back_in_place_takes_nothing_twice_*`, which failed before, and `a_restart_costs_no_later_packet_and_repeats_none`.

**That cut off earlier builds,** whose handshake is a word shorter: nothing passed between such a host and a new one. Release 0.1.0 has no handshake, and was not affected. A short one is now understood,
and after a restart only what follows it is taken. Test: `a_handshake_of_seven_words_is_understood_but_vouches_for_no_window`.

On real processes, `dd` between a kill and a start doubled 40 of 40 datagrams before, and none now, also from a sender of 0.1.0 or one that is paused. `dd` into the table of an agent that runs still doubles them: that is its memory.
A restart under 500 packets a second each way loses 10 to 45 in each stream, as before, and up to 6 more in all. A stream of 10 a second lost one more only from a sender of 0.1.0.

The challenge was suspected of losing connections in the simulator. Of 10,000 ordinary seeds from 9,000,000, 11 lose one with it, and the same 11 and two more without it.

**Cost.** Four small files. After a restart each peer's first packets wait one round trip. Those that were on their way as it started are lost. So are up to one round trip's of a steady stream, and a 0.1.0 sender's.
A handshake has two more words, and a slot 65 more bytes.
