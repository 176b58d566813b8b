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
It asks only hosts that have a VM. A host keeps the note across a reboot ([B420](B420-rebooted-hosts-forgot-the-epoch.md)), but not without its disk.
`a_gateway_serves_nothing_before_it_has_asked_the_host_that_knows` and `hosts_that_have_all_lost_their_disks_still_name_the_epoch` are expected to fail.
No fix is complete beside a dead host. Until the host that knows has answered, the gateway sees just what it sees after one ordinary restore with that host dead.
To wait for it is to stay dark then, for a hold-down or until it is retired. To ask all hosts at once and wait a moment would close the gap for those that answer in time. That was not tried.
