# Review of the checks that changed with named runs

**The problem.** [Named runs and terms](../docs/internals/nat-state.md) changed what is promised, so many fault tests changed with the code
that they judge. A test that is bent to pass looks the same as one that follows a new rule. This review was made apart from that work, from the diff
between 70bddfae and d5e380af. It asks one question: is each check as strict about packets as before, but for what the seven rules change?

It covered the simulator's audit, guests and seeds, the benchmark's oracle, the NAT episodes of `tests/contract` and `tests/promises`, and the Linux tests of
recovery, migration and devices. Of the datapath's host tests it compared all names (502 before, 498 after) and read the changes of six files. It did not cover the model.

## The result

No check of a second translation, a misdelivery or a duplicate is looser, and no ceiling was raised. What is looser concerns drops.

| what demands less | follows from a rule? |
|---|---|
| No NAT is owed to a run without a name, or to a lost table that can get no term. | Yes: rules 1 and 5. |
| Recovery may take 193 s, not 191 s. | Yes: rule 6. The simulator now checks that bound. |
| A guest that falls back forgets the TCP connections that it opened on the other host. | Yes: QEMU's guest does. |
| A host's rollback to 0.2.0 may end its guests' TCP connections. | No. It is a loss, which the upgrade guide of 0.3.0 states. |
| The audit excused calls from the outside to a floating IP whenever it excused the VM's own. | No. With them demanded again, 2 of 600 focused seeds failed, both with UDP to a run without a name, which is documented. |
| A reboot beside a dead relay skips the whole audit of the outage, also for hosts that never rebooted. | Only in part. It skipped 47 of 600 focused seeds, and only 4 had a reboot while every relay ran. |
| Datagrams are excused after a second term beside a gateway with a gap. | Yes: rule 5. But the audit counts the terms that the hosts drew, so a needless term excuses itself. |
| Twelve pinned seeds are gone, since they no longer play their histories. | Three live on as host tests. Seven were about gateways that served on old config, which they no longer do. Two were not traced. |

Stricter are: the excuses for rebooted hosts and for connections on old config, which are gone; a boot's first packet, which must pass without the store;
and a fall back, which must keep TCP without the other host.

## Wrong answers that the checks had missed

Real agents were also run in namespaces, with Linux guests on TAP devices, and the outside's view of each flow was judged.

| history | what happened | why no check saw it | now |
|---|---|---|---|
| A guest boots under 0.2.0 with the hook, is saved, and resumes under 0.3.0. | UDP got a second public port. | No upgrade test saved a guest. | Fixed. |
| A running namespace gets a veth without an alias. | The same. | The checkers had learnt to report every run. | Fixed, unless its host has also lost the table. |
| A guest is rebooted, and a server goes on sending to its old flows. | 5 of 40 flows reached another socket. Under 0.2.0 none did. | No server spoke after its client's end. | Fixed: 0 of 40. |
| With that fix, a packet of the last life comes late, and the guest then leaves a silent host. | UDP got a second public port, in 1 of 5,000 seeds. | It was found in a sweep without `failing-hooks`. | Fixed by 7200afcf. The same seeds then lost 10 UDP flows, and none before. |

So a change to a rule needs a sweep with each complication left out, and a checker that stops doing what old scripts do no longer tests them.
