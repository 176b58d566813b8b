# QS1. `give-up` lost writes that every relay held

- **Found by** an outside test of the store and of power cuts.
- **Seen:** only the store's machines lost power, and one disk was old. The command was obeyed, and a deleted rule came back.
- **Cause:** relays spoke to the members only while they wanted an interim copy. An empty replacement skipped the check altogether.
- **Fix:** every reader of the store, API servers included, tells the members its revision and term while the store is silent. `decide` compares those whenever a log is missing, for whatever reason.
- **Test:** the cases QS1a to QS1c, and `a_running_reader_forbids_the_word_and_an_empty_replacement_until_the_disk_is_back`.
- **Cost:** a start beside an empty or damaged disk waits 3 s for witnesses, and then for a reading of the log, which needs room for a copy.
