# B320: hosts forgot a missed epoch as soon as they took the next

**How it showed.** In a test of what [B230](B230-nobody-named-the-missed-epoch.md) left open. No API server runs in the epoch of a wrong backup, so no receipt names it. The backup alone gives an address to another tenant,
and a gateway with an empty disk carries it. That one is dead at the next restore, into a wiped store. The gateway that was cut off then led the address to its old tenant within a second (promise 2).

**Cause.** A host showed only the relays' signature of its present epoch. With no receipt to hand back, it takes the next at once.

**Fix.** A host keeps the signature of its last earlier epoch, also across a restart of its agent. A gateway in a hold-down says which epoch it had before the restore, and a host that has one in between shows it.
The gateway checks it as in B230. A stolen host can show only an epoch that there was and that this gateway has skipped, and that counts once.

**Test.** `and_when_the_hosts_have_taken_the_next_epoch_too` failed before. It runs the datapaths of hosts and gateways in one process.

**Attacked.** In one process, a thief answered every question for three hold-downs with each true signature and with false ones. That cost nothing after one restore or two that the gateway had heard,
and one hold-down after a skipped epoch. A host's note that was cut short or changed at any byte made no gateway wait. A note without the new field reads as before, and 0.1.0 has none.
With real processes, `gateways_away_for_an_epoch` passes with seeds 8 and 9. An API server runs there, so that does not show that the hosts' word suffices. `restores_in_a_row` and `power_cut_after_a_deletion` pass with seed 1.
It found [B380](B380-gateway-without-an-address-asked-nobody.md) and [B381](B381-old-log-replaced-the-later-epoch.md).

**Cost.** That of B230, for a gateway that has really skipped an epoch. After one restore, or a power cut, no host answers and nothing more waits.
The question has the optional field `before`, and a host's `witnesses.note` has `earlier`. An older release ignores both.

**Still open,** as part of [B100](B100-gateway-away-for-an-epoch.md). The gateway asks ten hosts a second, and may serve until it reaches one that had the epoch.
It asks only hosts that have a VM. A host keeps the note across a reboot ([B420](B420-rebooted-hosts-forgot-the-epoch.md)), even if it is off during the next restore ([B440](B440-host-off-during-the-second-restore.md)), but not without its disk.
`a_gateway_serves_nothing_before_it_has_asked_the_host_that_knows` and `hosts_that_have_all_lost_their_disks_still_name_the_epoch` are expected to fail.
No fix is complete beside a dead host. Until the host that knows has answered, the gateway sees just what it sees after one ordinary restore with that host dead.
To wait for it is to stay dark then, for a hold-down or until it is retired.

**Tried, and not kept.** A gateway asked all hosts at once after a restore that leaves room for a skipped epoch, and served nothing for 200 ms. This ran only in the datapath's tests, with four hosts.

- It closes the gap if the host that knows answers at once: the gateway served in none of the first four tenths of a second, and before in all. If that one answer is lost, the gap is back until the host's turn, up to 400 s among 4,000. So it needs repeats, but a host with nothing to show does not answer, and all would be asked each time.
- Every ordinary restore that skips a number costs the same 200 ms of all outside traffic. 31 tests failed, besides the expected failure that passed. They were not examined one by one. Among them is `a_restore_does_not_affect_a_guest_that_stays`.
- 4,000 questions took 4 ms to seal and came to 376 kB from each gateway, which must keep 4,000 tags in place of 32. Handshakes, answers and losses in such a burst were not measured.
- To ask all without waiting failed none of the gateway's or hosts' tests, and cut the four tenths to one. That narrows the gap and does not close it.
