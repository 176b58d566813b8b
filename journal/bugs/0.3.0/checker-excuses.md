# The promise checker excused wrong answers

**Found by** an outside check of every promise, which planted breaches in real records.

| how it showed | cause | fix |
|---|---|---|
| `trunks` and `provider_networks` could not be played, and the report said "Nothing was found broken". | A helper thread died on a second control message, and nobody heard it. | It asks for one message. A thread's own bug makes its episode incomplete, and the report then gives no verdict. |
| A planted leak of metadata vanished beside a stall of 4 s. | A starved episode dropped every fact. | Facts always count. Only those that a stall alone can falsify, `Run.timely`, become undecided, and are still listed. |
| An episode that stopped early lost the leaks that it had gathered. | They were recorded at its end. | `Run.also_if_cut_short`. |
| After a restore, a delivery to a tenant that the backup lacked passed. | Any earlier owner was excused. | Only one that the backup may have, also by way of an earlier restore. |
| A second translation after a wait of 193 s passed. | Silence was measured by arrivals. | It is measured by what the guest sent. |
| One replay turned the checks of loops and of late packets off. | Replayed packets were feared to look like hops. They are sent from the checker's own namespace, where no hop is recorded. | Both checks always run. |
| A refused claim gave a guest that address. A host could lack a whole tenant. A reply needed no rule, and could come from any port. | Not checked. | Checked. |
| `stateless_groups` raised a false alarm. | It counted a repeated TCP reply, which a remaining egress rule allows. | It counts the requests, whose rules were deleted. |

**Test.** `tests/judge_test.py`: eight of its tests failed before, one guards against a false alarm, and one came from the review below. The early stop has no forgery; `make smoke` takes that path in every episode that it cuts short.

**The first attempt was not enough.** A review by somebody who had not written it planted a delivery to a guest whose claim a restore had erased, and that passed.
It made `bad_requests` and a connection limit fail by stalls alone, and found wrong answers among the facts that were marked as deadlines: another exchange's bytes, another tenant's DHCP offer, a rate above its limit.
So a fact now says which *values* a stall explains. These repairs have not been reviewed in turn.

**Two false alarms of the first whole `make smoke`.** The tunnel's new trailer gave a tracer another tracer's length, so every episode saw a loop. Tracers now leave that bit free, and have 300 lengths where they had 600.
One episode reported a lost write: a list that ended 65 ms after the record lacked a port. The load was still deleting ports then, unrecorded. Now no call begins once the record is closed.

**What it now finds.** `lost_with_gateway_dead` breaks rows 5, 7 and 16: a UDP flow whose guest never stopped sending gets a second translation after the wait.

**Left.** Some openings reach no fault in their 12 s. `bad_packets` still gives a retirement 3.5 s and a control 3 s, so a stall that long fails it.

**Cost.** `make smoke` adds some minutes to CI. It judges no deadline, since a busy machine would fail it by chance.
