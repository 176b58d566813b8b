# A3: one project stops every API server with lists

**How it showed.** A filter that named one port 100 times and then 9,900 others counted as a list of one, and ran on the
main threads.

**Cause.** The estimate stopped at 100 ids before repeats were removed.

**Fix.** Repeated values go first. The other ways of narrowing a list were read, and none can count short. Filters cost
work too, so a list's weight now grows with their number.

**Test.** `a_list_with_hundreds_of_filters_is_costly`, and the repeated name in `requests/lists.rs`.

**Cost.** A list with 32 filter values or more goes to the low-priority threads sooner.
