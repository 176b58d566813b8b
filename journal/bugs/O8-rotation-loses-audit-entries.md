# O8: the shipped log rotation drops audit entries

**How it showed.** Rotating 300 MB lost 7 of 717 saved writes, and no metric said so.

**Cause.** `copytruncate` drops what is written between the copy and the cut.

**Fix.** The file is rotated by renaming, and compressed a day later. Before each write the server checks that the path
is still its file, and otherwise makes a new one.

**Test.** `the_audit_log_is_rotated_by_renaming_it`.

**Cost.** Two `stat` calls for each write, on the log's own thread.
