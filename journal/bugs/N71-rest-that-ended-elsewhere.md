# N71: after a second restore, a gateway gave ports back that another had carried for the next VM

**How it showed.** Simulator seed 5000052081034. One gateway had restarted, so its rest after a restore lasted longer than the others', which carried a floating IP for its next VM.
A second restore gave the address back to the first VM. That gateway at once sent it the other's replies.

**Cause.** It took ports that it still kept from a VM for ones that this VM had not used. That is true only of its own packets. So it believed that the first VM had them last, and asked nobody.

**Fix.** Its note lists such ports. It carries them only once [the other gateways](N24-unseen-vm.md) have answered, and none has carried them for another VM.
Nor does it ask the store to give them back, which mends one of the cases that [N26](N26-backup-has-the-ports.md) had left.

**Test.** `ports_that_still_rested_here_may_have_been_carried_by_another_gateway` and `nor_after_a_restart` failed before. The seed is in `nor_do_those_that_once_did`.

**Cost.** After two restores within one rest, such ports wait for a round trip. If a gateway is dead, they wait until it is removed and they have rested. One more field in `restore.note`, which 0.1.0 refuses like the others.
