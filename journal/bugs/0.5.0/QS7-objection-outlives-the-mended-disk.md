# QS7. An objection outlived the mended disk

- **Found by** an outside test of the store and of power cuts.
- **Seen:** a member's volume was mounted again, and the others still said that agents held more.
- **Cause:** that was a flag, which only a start cleared.
- **Fix:** members keep the witnesses' numbers, and compare them anew with the logs that are there.
- **Test:** the case QS7, and `a_running_reader_forbids_the_word_and_an_empty_replacement_until_the_disk_is_back`. The reported script waits for the objection beside a single log. That is no longer made, since one log can start nothing.
