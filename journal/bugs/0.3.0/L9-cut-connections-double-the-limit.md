# L9: cut connections came back, and doubled a listener's limit

**Found by** an outside test of load balancers.

**How it showed.** A member with 6 connections was set down, 6 others opened, and it was set up again. 12 worked under a limit of 6.

**Cause.** A flow was cut only when a packet came, and a cut one came back without the limit's check.

**Fix.** After an edit that takes something away, a host judges the flows of listeners with a limit, in slices. A cut flow comes back only by a new one's check of the limit.

**Test.** `connections_that_were_cut_come_back_only_within_the_limit`.

**Cost.** On such a listener, an idle connection ends if the config refuses it for 30 s. A host that gets both edits in one batch cuts nothing.

**Not taken.** Ending such flows at once would break a connection whenever Terraform replaces its rule.
