# Searching a model of the rules for connection state

**The problem.** The rules of stays were designed against a small model, and then built differently: generations
order the stays, not the times of frames. So the model no longer said anything about the product. The simulator
runs the real code, but its last wrong answers came once in 16,000 focused seeds or more rarely.

## Options

| option | for | against |
|---|---|---|
| Keep the design's model | It was written, and passed 198 million states. | It checks rules that were not built. |
| Search the real `Host` and `Gateway` | Nothing can drift. | They cannot be copied or compared, and their timers and nonces make every state differ. Not tried. |
| **Restate the built code, function by function** | A run in the model can be read as a run of the product. | Each change of a rule must be made twice. |

The third was `crates/lab/modelcheck` up to release 0.2.0. It was plain Rust, so `make test` needed
no other tool. It kept a state as a hash and its last step, and built it again by replay.

## What it found

The first three were then reproduced on real hosts and gateways, in the datapath's tests.

| wrong answer | found by | the rule now |
|---|---|---|
| A late pull from an outdated binding made an unplaced table look older than it was. No state had to be lost. | search, 16 steps | Only confirmed config dates such a table. |
| A stay waited out its 191 s before its guest had come. | search, 9 steps | The wait counts from the arrival. |
| A restore made a used range the spare again, and a host that then lost its table turned to it. | random runs | A spare from an earlier epoch never counts as new. |
| After a restore, any later range passed for the one that a stay had turned to. | random runs | It must be that very range. |
| A stay that had not seen its guest since a reboot waited out 191 s too. | random runs | The guest must have been seen. |
| An unplaced table was released before config had dated it. | search, 16 steps | It is kept until then. |

Five more became stated assumptions. One of them, `kept-freeze`,
was widened after a random run: a rebooted old host that was behind got the guest back after a rollback, and kept
a refused flow on a port that the other host's last frame had opened. The check of progress was narrowed three
times, until it exempted every run in which an unplaced stay has a table. Such a guest needs the gateways or the
store although no state was lost.

## From assumptions to rules

The product had dropped the rule `crossed`, because it refused a lawful new host for 3 s. With the model changed to
match, the wrong answer came back for a host that had rebooted. Each row has a test that fails without its rule.

| wrong answer | the rule now |
|---|---|
| A late datagram from B opened a flow just after the gateways had reported to A, which was behind. | Only an unplaced stay's query closes the port. Its table stays *unsettled*, so it asks again once it is placed, or the next stay does, and that opens the port. |
| A stay that was over had the gateways forget a later stay's flow. This was an assumption. | The flow's last packet must be from before the stay began, or before its config was last confirmed. |
| A rebooted host took a device for proof that the guest had never left, and skipped B after a rollback. | That exception is gone. `kept-freeze` now covers only a guest that outlives the loss of the guard. |

The simulator gave no wrong answer before or after. Seeds that lost a connection, from 88000000 on:

| seeds | before | with the three rules |
|---|---|---|
| 2,000 ordinary | 0 | 1 |
| 2,000 focused | 5 | 8 |
| 12,000 more focused | 52 | 52 |

The first of these rules was later [replaced by a simpler one](stays.md#what-the-sweeps-found): an unplaced stay believes no
report, so no late datagram can make one incomplete. The assumption `true-arrival` became the rule `first-device`, after the
simulator had broken it three times.

Two assumptions were left that a deployment can break. Both have [since been narrowed](bugs/register-2-guest-that-lingers.md).

- **`kept-freeze`.** A host that has lost its guard, and hears no relay, cannot tell that it was ever frozen. Either
  it opens nothing, or every new host waits for all gateways. Both give up forwarding during an outage, so neither
  was built.
- **`leaves-soon`.** We built "reports prove nothing until the stay has seen its guest", and dropped it. The model
  still found a wrong socket in 13 steps, through a dead flow that was resumed before the guest came. Not asking
  at all until then failed eight more of the datapath's tests, in which the server speaks first. The milder form
  failed both random tests of hosts, where it left packets held. Dropping the resumed flows at the arrival is untried.

## What failed

- **"Or else the gateways stop it."** The rules said that a host which mistakes the binding of an arrival is stopped
  by gateways with current config. A variant of the model with such gateways showed otherwise: a replaced binding may
  still send a dead flow that is on the record, and any TCP segment. The variant was removed, and the true arrival
  is simply assumed.
- **Uniform random runs** spent all their writes and moves at once, and found nothing in 11 million steps. With a
  weight for each kind of step on each host they found three of the rows above. They still miss the first row in
  200,000 runs, and also a wrong answer of two stays on one spare range, which the simulator found.
- **A search from the start for every rule** took minutes. The deep failures are now searched after a given opening.
