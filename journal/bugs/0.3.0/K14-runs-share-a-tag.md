# K14: an earlier visit's flow counted as the present run's

**Found by** a reading of the documents.

**How it showed.** Two runs' ids shared their 16 bits. A guest came back to a host, and a connection that it had closed elsewhere passed again.

**Cause.** A tag was taken for a name.

**Fix.** A run has no flow before it begins, and none on another host. So flows that have its tag then, or come with it, get another. So do those with the parent's tag just before the parent's table brings all of its own again.

**Test.** `a_flow_of_an_earlier_visit_stays_over_although_two_runs_share_their_tag`.

**Cost.** Two or three more passes over a port's flows in a move.

**Not taken.** The record has no room for more bits, and those would only make it rarer. Ids that count up from the parent's would give every two children of one parent the same tag.

**Left.** A run that is renamed, and one without a name, are not covered. Nor is a twin of the parent whose flows come from a third host, if the parent's own table is lost.
