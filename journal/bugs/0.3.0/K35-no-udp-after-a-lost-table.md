# K35: under `amphora`, a member took no UDP for 192 s after a lost table (open for a second loss)

**Found by** the project's own review.

**How it showed.** The member's host dropped every datagram as `unconfirmed`.

**Cause.** The guest may still send to a port of the VIP whose flow was lost. A new client that got this port would get another's data.

**Fix.** Ports from 61,000 are used only in that time, and only under a life's first term, so no lost flow has one. An old flow must not come back from such a port, as that would be a second translation.
So each witness says whether it has seen an earlier claim to the flow. A client's host marks its own flow for that, which outlasts a restart.

**Test.** `a_member_whose_host_has_lost_its_flows_takes_new_datagrams_but_translates_no_old_ones_anew`.

**Open.** A second loss may have taken flows with spare ports, however long ago those opened. Each term would need its own part of the ports, and terms are not numbered without gaps.
A part by a term's hash can be the last one's. Neither was built. `a_member_whose_host_has_lost_its_flows_twice_takes_new_datagrams` is expected to fail.
