# A forced start beside other members

## The problem

`force-start` without `--alone` lets a member vote on a disk that may be old. The forced member takes no client until it has
ended the epoch, but its vote gives the others a majority at once, and they may serve the old epoch first. We argued
that from the code, and never saw it.

Serving the old epoch is wrong only if the new majority lacks a saved write. There are two such cases.

| the write is | can a member tell? | |
|---|---|---|
| on a member that answers, but waits | yes, from its report | **A bug, now mended.** Of five members, A is gone, B's disk is old, C has rebooted and waits, and D and E lag. Forcing B elected a leader without C, and lost writes although three disks of five were current. |
| on no member that answers | no | It was on a majority of disks, so most disks are lost or old. The rest hold the same bytes as if it had never been made. An empty replacement for the lost member does the same without any forcing. |

The rule for the first is the one that unforced starts already keep: laggards never form a majority by themselves. The operator's
order now only gives up the members that are silent or failing. Three members were never affected, as their majority is all that answer.

## What we weighed for the second

| option | why not |
|---|---|
| Delete the mode: every forced start is `--alone`, on the longest log. | Two members that were only cut off can form their old majority beside it. That makes a true statement of the operator unsafe, to soften a false one. |
| Hand the order to every member that answers, so that each takes no client. | A member that is paused or cut off at that moment still serves when it returns. It adds a message, and leaves the case. |
| Write the epoch's end into the forced log, at a higher term. | That log then wins every election, also against members that have saved writes since. |

Only a second Raft network, for members that have the order, would close it. We did not build that for a case outside the fault model.
