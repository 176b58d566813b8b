# Six holes in the first version of the floor

Somebody who had not written [the rule for stale hosts](../../stale-hosts.md) played it on real processes, with Linux guests and steady flows. The scripts are among [the cases](../../../tests/cases/README.md).

| what was seen | why | now |
|---|---|---|
| An open one-way UDP flow passed a deleted rule at a stale host of 0.4.0, without end. | Each packet of an unanswered flow named the floor, which that release obeys only for a flow that it lacks. | Fixed in `875fd69a`. |
| 153 to 184 datagrams passed a rule that had been deleted 6 s before. | An agent that first got a tenant had no floor until its own grace was over. A move or an empty disk was enough. | Fixed in `9d7a3fd5`. |
| A host was never carried, and a flow stopped for 27 s. | Idle strangers from 256 addresses held every carrier's streams. | Fixed in `9d7a3fd5`. Such strangers still end the host's stream again and again, and a deletion then takes 1.1 s. |
| Another project's VM on the same host passed a deleted rule for all of 12 s. | The host heard a relay that had lost the store, and no peer's packet showed it a newer version. | [Fixed later:](../../stale-hosts.md#carrying-a-stream) every host on a stale relay dials. |
| Flows to a stale host passed again after a current host's rollback. | By a reading of the code, release 0.4.0 objects only when it judges a flow again, and the newer agent has done that already. | Open. |
| A one-way stream to a host of 0.4.0 stopped while every relay was dead. | That release cannot be told that its version is enough. The first fix widened this from full datagrams to all. | [Open.](../0.5.0/KN7-an-old-host-in-an-outage.md) |

One run of `one-stranger-at-the-carriers` showed a steady flow that stopped just as another was opened, and that other flow never ended. The times fit two of the script's sockets with one port,
which `SO_REUSEADDR` allows, but the run did not record that. The script now numbers its ports and checks whose each message is. Nine further runs held.
