# W2: one datagram from someone without a key kept a rebooted agent dark (partly open)

**How it showed.** With no control plane, someone who had read one question to a witness sent an objection. The host or gateway carried nothing until a relay was back,
although the witness itself answered that all was well.

**Cause.** An objection is in the clear, since the two share no key any more, and it was never taken back.

**Fix.** It is noted under the witness that was asked, and counts only until that one answers under a key.

That left a forgery in the name of a dead witness. So relays now sign the epoch and the number of the fleet's oldest key, with a key that comes from the escrow, and deal that with each share.
An objection carries it, and so proves that the asker's keys are gone. One without proof counts only if such objectors are no fewer than the witnesses that answer under a key.

**What is left.** Forgeries in the names of that many dead witnesses, or to an agent whose share has no signer yet, as until the first rotation after an upgrade. A store that was founded again has another signer,
so its agents' true objections look just the same. Ignoring them would let an old disk pass ([R2](R2-old-gateway-disks.md)), which is worse.
Take a rebooted host, one witness that answers and two that do not. In one history those two are dead, and a stranger objects for them. In the other they are in a cloud that was founded again, and object themselves.
Both send bytes that no key of the host's can check. Promise 5 demands its packets in the first, and its old rules must not apply in the second. Keeping the signer across foundings would not do: nothing says which founding is the later.
A steady flood of false signatures in one dead witness's name also works, for as long as it lasts ([W21](W21-signatures-crowd-out-a-veto.md)).

**Why a certificate chain in each objection does not fix it.** It helps only if objections without a valid chain are ignored. But the authority comes from the secret, and a cloud is often founded again with a new one, as after a theft.
The old disk then has the old authority, and true objections again carry bytes that it cannot check. So the two histories stay the same, and ignoring them trades a dark host for a deleted rule that applies.
Counting them as now leaves the stranger's forgery as it is. A chain would only let a minority of true objectors win in a cloud with the same secret.
It has a price too. It must sign the question, or it can be replayed, and anybody can make an agent object. Every host would sign for strangers and answer with several times their bytes, and a limit on that lets them crowd out true objections.
It was not built.

**Test.** `a_forged_objection_ends_with_the_witnesss_own_answer`, `nobody_without_a_key_can_object_in_the_name_of_a_dead_host`, `revocations::a_share_*`. `nor_in_the_names_of_most_witnesses` is expected to fail.

**Cost.** A share and an objection grow by about 100 and 72 bytes. An unconfirmed agent checks at most 8 signatures a round. After a store is founded again, an old disk serves if more of its witnesses are as old than object.
