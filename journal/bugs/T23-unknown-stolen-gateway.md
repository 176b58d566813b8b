# T23: a stolen gateway could speak for a VM to a gateway that had not heard of it

**How it showed.** In a test, a gateway whose config lacked the thief let out its packet from a VM's floating IP.

**Cause.** The fix of [T5](T5-stolen-gateway.md) refused the gateways that the config lists. Any other sender passed for a host, since hosts and gateways use the same outside key.
So the victim had heard no relay since the thief was enrolled, or a restore into a wiped store had forgotten the thief.

**Fix.** A gateway's id now has bit 23 set, and a gateway takes nothing in a VM's name from such an id. A share of the keys works only under its own id, so a thief cannot clear the bit.
Refusing all senders that the config does not name would have cut off a VM that has just moved to a new host.

Gateways that release 0.1.0 enrolled keep their ids, and are known only by the config. A config can lack one in two ways: it is from that release, or from a backup.
So a gateway does refuse unnamed senders while its fleet is from a relay of the first format, and while it may hold a key from before a restore.
A relay sends it the fleet again after its upgrade, which ends the first.

**Test.** `a_stolen_gateway_cannot_speak_for_a_vm_to_one_that_has_not_heard_of_it`, `nor_can_one_that_the_first_release_enrolled_*`, `an_agents_id_shows_whether_it_is_a_gateway`.

**Cost.** An epoch has ids for 8 million enrolments, and not 16. Release 0.1.0 takes the new ids as they are.
At those times, which include each rotation in a cloud that was ever restored, a VM that moves unprepared to a host without public VMs waits for the gateway to have that change.

**Attacked.** Data, detours and queries from a forgotten gateway were refused through a rotation and a restart: `a_forgotten_gateway_speaks_for_no_vm_*`.
