# A41: at a filter, the outside matched a remote group

**How it showed.** A filter whose only rule admitted its own group got packets from the whole outside, and could send there, because it had a pair for `0.0.0.0/0`.

**Cause.** [D7](D7-skipped-filter.md)'s packets come from a port, and [A10](A10-remote-group.md) looks up any address that is not that port's own.

**Fix.** A packet that is translated for a filter, or handed back by one, must pass its rules as from or to no group.

**Test.** `a_remote_group_does_not_match_the_outside_at_a_filter`.

**Cost.** The filter's rules are looked up for each such packet.
