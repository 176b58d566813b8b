# Bugs

Those of release 0.1.0, and of their fixes. Each entry says how the bug showed, its cause, its fix, its test and what the fix costs.
[Release 0.2.0](release-0.2.0.md) lists them by code name, and [the known issues](../../docs/known-issues.md) are those that are open.
[Those of release 0.3.0](0.3.0/README.md) have a folder and names of their own, and so have those of [0.4.0](0.4.0/README.md) and [0.5.0](0.5.0/README.md).

**Lost data, and a cloud that lies after a restore**

- [S1](S1-late-delete.md): a delayed request made a restore install an empty store.
- [S2](S2-writes-during-a-restore.md): a restore without `--replace` discarded acknowledged writes.
- [S3](S3-same-cluster-id.md): every store with the same members had the same cluster id.
- [S4](S4-old-disk.md): one old disk of three lost writes.
- [S5](S5-blind-spots.md): the three blind spots of the supervisor (partly open).
- [S20](S20-disk-from-when-it-ran-alone.md): a snapshot from after `force-start --alone` started as a store of its own.
- [Z5](Z5-lone-disk-deleted.md): dropped members could have the one that went on alone delete its disk.
- [alone-drops-writes](alone-drops-writes.md): force-start --alone dropped writes that were on its own disk.
- [X2](X2-notes-after-upgrade.md): an upgrade voided the quorum notes.
- [X3](X3-note-of-another-store.md): one start on an earlier store's disk spoiled the quorum notes.
- [O1](O1-forced-start-keeps-the-epoch.md): after a forced start, agents silently joined another history.
- [R1](R1-restore-misses-agents.md): after a restore, one address led to two tenants (partly open).
- [N4](N4-epoch-used-twice.md): two restores got the same epoch, and hosts kept erased rules.
- [O2](O2-wiped-store-answers.md): an empty store told Nova that its VMs had no ports (partly open).
- [F1 (N3)](F1-restore-regrants-ranges.md): a restore cut a VM's connections, and gave its replies to another VM.
- [N20](N20-rest-ends-early.md): ports stopped resting while a gateway still lacked the restore.
- [N70](N70-ports-that-a-lagging-gateway-still-serves.md): after a restore, two gateways led the same ports to two VMs.
- [N71](N71-rest-that-ended-elsewhere.md): after a second restore, a gateway gave ports back that another had carried for the next VM.
- [N72](N72-missed-move-of-a-floating-ip.md): a gateway that had missed a floating IP's move did not rest it after a restore (partly open).
- [B70](B70-last-vm-that-a-gateway-saw.md): a gateway that was behind took the last VM that it had seen on some ports for their last.
- [B71](B71-lag-in-two-steps.md): a gateway that caught up in two steps counted as behind for only one.
- [B72](B72-roads-to-a-missed-move.md): a live gateway that had seen a floating IP's move was not waited for.
- [B110](B110-second-gateway-ahead.md): of two gateways that were further on, only the first was asked.
- [B111](B111-questions-that-missed-their-turn.md): beside a dead gateway, most floating IPs stayed dark after a restore.
- [B200](B200-free-a-second-ago.md): after a restore, a gateway that had missed the last second led another tenant's address to the backup's VM.
- [B250](B250-erased-gateway-was-further-on.md): gateways that were level vouched for an address that an erased one may have carried.
- [B360](B360-retired-before-it-reported.md): a gateway that was retired before it had reported counted as level.
- [B412](B412-only-the-backup-had-it.md): so did one that only the backup had.
- [B251](B251-tenant-that-had-long-left.md): after a restore, an address went to a tenant that had long left it, although the next had just used it.
- [B201](B201-thief-speaks-through-an-honest-gateway.md): a stolen gateway could make an honest one lift a veto.
- [B202](B202-lag-counted-short.md): a gateway's lag was counted up to 2 s short.
- [B203](B203-restart-with-an-empty-note.md): after a restart, a gateway that had had no address in use ignored a missed epoch.
- [B130](B130-one-address-crowds-out-others.md): one address that was given up often crowded out the others.
- [B131](B131-trace-of-a-withheld-address.md): a trace passed a packet that the gateway drops.
- [B132](B132-restart-forgets-a-withheld-address.md): a restart gave a released address back to its former tenant.
- [N21](N21-forwards-do-not-rest.md): after a restore, replies reached another VM by a port forward.
- [N24](N24-unseen-vm.md): a reply could reach a new VM after a restore, if nobody saw the last.
- [N26](N26-backup-has-the-ports.md): a restore ends connections whose ports the backup gives to another VM (partly open).
- [N27](N27-behind-until-the-restore.md): a gateway that was behind until a restore gave one tenant's replies to another.
- [Z2](Z2-heartbeat-before-a-restore.md): one heartbeat undid that fix.
- [T4](T4-restore-lets-a-thief-back.md): a restore let a stolen host back in (partly open).
- [O21](O21-receipts-given-up.md): a stolen host got back in for good if no API server could write for 10 s after a restore.
- [O22](O22-forgotten-thief.md): a stolen host that a restore had forgotten could not be shut out.
- [T1](T1-evicted-peers.md): a host enrolled after a restore cut itself and another host off.
- [T7](T7-restore-winds-back-keys.md): a restore ended all traffic of a host that heard no relay.
- [Rd](Rd-missed-restore.md): a host that missed a restore opened no new UDP through NAT.
- [P8](P8-restore-erases-a-move.md): a restore cost a guest that had not left its device its connections.
- [C21](C21-orphan-after-a-fallback.md): a table that outlasted a restore lacked the flows of a move that fell back.
- [S13](S13-damaged-database.md): a damaged database was believed.
- [S21](S21-copied-damage-wins.md): damage that had been copied outvoted the sound member (partly open).
- [B20](B20-log-vouched-for-damage.md): a log vouched for damage, and sound members gave way to it.
- [B21](B21-each-heard-only-its-own-log.md): a member that was sent a damaged database never gave way.
- [B80](B80-one-log-beat-two-sound-members.md): one damaged member could still beat two sound ones.
- [B190](B190-damage-beside-a-checksum.md): copied damage won if it hid a checksum, or lay beside it.
- [B192](B192-damage-was-given-a-checksum.md): copied damage was given a checksum while the sound member was down (partly open).
- [B194](B194-copied-loss-of-a-record.md): copied damage that took a record away won (partly open).
- [B260](B260-refused-record-won.md): a refused record made the sound members give way.
- [B261](B261-refused-write-won-by-its-checksum.md): in an upgrade, a refused write beat a saved one by its checksum.
- [B262](B262-log-without-the-deletion-won.md): a log that lacked a deletion beat one that had it (partly open).
- [B370](B370-one-log-brought-a-record-back.md): one member's log could still bring a deleted record back.
- [B371](B371-follower-log-was-not-waited-for.md): damage was given a checksum although a follower's log had the true put.
- [S14](S14-two-restores.md): two restores at once both reported success.
- [S15](S15-stale-replay.md): a replayed answer showed a network that was long deleted.
- [S16](S16-reads-from-a-lost-history.md): servers answered from a history that the store had lost (partly open).
- [O20](O20-relays-outlive-a-rollback.md): a store that went back was never closed if the relays lived on.
- [S11](S11-interrupted-restores.md): interrupted restores filled the store.
- [F6](F6-silent-exit.md): a command fails and exits with 0.
- [O8](O8-rotation-loses-audit-entries.md): the shipped log rotation drops audit entries.
- [K1](K1-two-restores.md): two restores in a row cost a guest that never left its device its TCP connections.
- [N50](N50-forwarded-port-after-a-restart.md): after a restart and a restore, a late reply reached a forwarded port's earlier VM.
- [B1](B1-leftover-range-hides-a-tenant.md): after a restore, a range that 0.1.0 had left gave one tenant another's packets.
- [B40](B40-edit-of-a-port-with-a-leftover-range.md): an edit of an unbound port made a gateway believe its leftover range again.
- [N51](N51-forward-taken-for-a-range.md): a gateway that restarted after a restore asked for forwarded ports as a NAT range.
- [S30](S30-guard-after-a-new-segment.md): a member that ended just after its log began a segment had no guard.
- [S41](S41-force-start-obeyed-late.md): `force-start` was obeyed although the others had a majority.
- [K11](K11-spare-between-two-restores.md): an unused spare took the ports of a guest that had outlasted two restores (partly open).
- [N61](N61-floating-ip-becomes-a-nat-address.md): a deleted floating IP's ports became another VM's NAT range at once.
- [N65](N65-address-taken-back-while-it-rests.md): after a restore, an address went to another tenant without its rest.
- [B30](B30-gateway-skips-an-epoch.md): a gateway that one restore had erased gave replies to another tenant after the next.
- [B100](B100-gateway-away-for-an-epoch.md): a gateway that was away for a whole epoch led NAT ports to their old tenant (partly open).
- [B140](B140-word-forgotten-in-a-restart.md): after a restart, a gateway ignored the one that showed that it had missed an epoch.
- [B160](B160-epoch-shown-by-a-witness.md): a gateway forgot an epoch that only a host or another gateway had shown it.
- [B162](B162-gateways-that-heard-nobody.md): gateways that had heard nobody else took each other's word that no epoch was missed.
- [B164](B164-majority-switched-off.md): gateways that were switched off for a whole epoch vouched for each other.
- [B220](B220-vouched-disks.md): gateways that had vouched for each other's disks forgot that they had been switched off.
- [B221](B221-answer-without-config.md): a gateway that had lost its config counted as a witness.
- [B222](B222-second-epoch-displaces-the-first.md): a host's word of the second restore displaced its word of the first.
- [B224](B224-vouched-without-a-host.md): rebooted gateways served before any host could object.
- [B230](B230-nobody-named-the-missed-epoch.md): nobody told a gateway of the epoch that it had missed.
- [B320](B320-hosts-forgot-the-missed-epoch.md): hosts forgot a missed epoch as soon as they took the next.
- [B380](B380-gateway-without-an-address-asked-nobody.md): a gateway that had no address asked no host about a skipped epoch.
- [B381](B381-old-log-replaced-the-later-epoch.md): an old log made a host forget the later epoch in its note.
- [B420](B420-rebooted-hosts-forgot-the-epoch.md): hosts forgot a missed epoch when they rebooted.
- [B440](B440-host-off-during-the-second-restore.md): one that is off during the second restore forgot it too.
- [B161](B161-short-hold-down.md): with a hold-down under 5 s, a gateway could miss an epoch without counting as away.
- [N62](N62-lost-grant-of-the-highest-ports.md): a power cut could hide a grant of the highest ports from a restore.
- [S13](S13-sealing.md): giving old keys a checksum filled the store, and could make it look damaged.
- [S5](S5-killed-while-starting.md): a supervisor that was killed while it started etcd lost its rollback guard.
- [Z30](Z30-old-heartbeats-after-a-pause.md): a paused gateway took old heartbeats for new, and rested nothing after a restore.
- [W32](W32-thief-hides-a-restore.md): a stolen host could hide a restore from a cut-off gateway.

**Across tenants, and ways in**

- [A1, D1, R3](A1-shared-device-name.md): a VM is joined to another tenant's port.
- [X5](X5-names-made-to-collide.md): device names can be made to collide.
- [R2 = P1](R2-old-gateway-disks.md): gateways on old disks served a former owner.
- [B73](B73-host-with-the-release.md): a host that has an address's release may have no veto against a gateway's old disk.
- [B150](B150-ports-within-a-tenant.md): a gateway on an old disk served NAT ports that had gone to another VM.
- [B151](B151-long-lists.md): hosts named only the last 32 releases.
- [B152](B152-losses-that-no-relay-saw.md): a relay that had started since a release named nothing.
- [B153](B153-gateways-tell-each-other.md): a gateway told no other what hosts had named.
- [B154](B154-named-before-its-config.md): a gateway ignored a named address that its config did not have yet.
- [B240](B240-list-changed-between-pages.md): a gateway missed entries of a list that changed between two pages.
- [B241](B241-pages-that-another-lacks.md): a gateway passed on half a list as if it were whole.
- [B242](B242-one-tenant-fills-the-list.md): one tenant's losses kept rebooted gateways from every tenant.
- [B243](B243-fragments-on-a-kept-range.md): a gateway dropped fragments on a range that its VM had kept.
- [B330](B330-list-that-gains-old-entries.md): a gateway took another's list as read, although it had changed beneath it.
- [B331](B331-half-a-list-by-a-third-gateway.md): half a list was still passed on as whole among three gateways.
- [B332](B332-empty-page-after-a-reboot.md): a rebooted host could still end its list with an empty page.
- [B390](B390-waits-round-a-ring.md): gateways in a ring kept each other out for good.
- [B431](B431-wait-that-ended-before-the-list-came.md): a wait died out before the list had come.
- [C20](C20-old-disk-with-a-reused-range.md): a gateway on an old disk served a NAT range that another VM had got.
- [C23](C23-adrift.md): a guest that is adrift could get a second translation.
- [C22](C22-gateway-that-hears-nobody.md): a gateway on an old disk entered service while it heard nobody at all.
- [R13](R13-forged-relay-reply.md): a forged UDP reply made config count as confirmed.
- [A2](A2-members-choose-public-addresses.md): a member takes any Internet address from every tenant.
- [A8](A8-guessing-by-token.md): passwords can be guessed at full speed, unlogged.
- [T5](T5-stolen-gateway.md): a stolen gateway could speak for any VM, and draw its traffic.
- [T5b](T5b-stolen-gateways-word.md): a stolen gateway's word on the gateways' disks outlasted its retirement.
- [T23](T23-unknown-stolen-gateway.md): a stolen gateway could speak for a VM to a gateway that had not heard of it.
- [B2](B2-stolen-gateway-lifts-a-veto.md): a stolen gateway could talk another out of a restore that a host had proved (partly open).
- [D12](D12-gateway-kernel.md): a VM reached a gateway's own kernel.
- [F3](F3-device-without-filter.md): a device could get no filter.
- [T9](T9-emergency-procedures.md): both emergency procedures for certificates failed as written.
- [N6](N6-keys-ordered-by-clock.md): after a clock step, `retire` left tenants on the stolen host's keys.
- [A11](A11-small-wrong-answers.md): small wrong answers.
- [T41](T41-host-forgets-a-veto.md): a host on an old disk forgot a veto when its agent restarted.
- [W10](W10-release-not-yet-announced.md): a gateway on an old disk served a range that had a new owner, although another gateway had seen its newer disk (partly open).
- [W21](W21-signatures-crowd-out-a-veto.md): someone without a key could cancel a witness's veto.
- [W31](W31-deleted-port-known-to-another.md): a rebooted host carried a deleted port, although a host in reach knew better.

**Wrong translations, verdicts and duplicates**

- [C1](C1-crash-loop.md): a crash loop gave every UDP flow a second translation.
- [C2](C2-late-batch.md): a late batch passed for current config.
- [C3](C3-bound-again.md): binding a running guest's port again gave it a second translation.
- [B3](B3-churn-that-has-just-begun.md): a churn that had just begun used up another tenant's wait for the disk.
- [B41](B41-waits-for-the-disk-outgrew-their-half.md): waits for the disk could take more than half of an agent's time.
- [C4](C4-old-boot-note.md): an old config disk made running guests look newly booted.
- [C5](C5-late-stay.md): a stay for a finished binding hid a later table from the walk.
- [C6](C6-emulated-vms.md): emulated VMs were not protected (partly open).
- [C7](C7-older-flow.md): an older flow took the port of one that the walk could not insert.
- [C8](C8-fell-back.md): a guest that fell back was translated again after a lost run folder.
- [C9](C9-late-announcement.md): a late RARP, an early DISCOVER or an old copy gave a wrong translation (partly open).
- [T3, P3](T3-replay-after-reboot.md): after a reboot, a recorded packet was delivered again.
- [T20](T20-runtime-folder-from-a-copy.md): with an old copy of the runtime folder, recorded packets were delivered again.
- [X8](X8-table-across-upgrade.md): after an upgrade, a displaced peer's replay was accepted.
- [Rb = P2](Rb-old-host-disk.md): a host on an old disk applied a deleted rule.
- [D14 (P4)](D14-dns-port-taken.md): a DNS socket lost its public port to another socket.
- [N2](N2-two-routers-lost-state.md): behind two routers, new connections took the ports of lost ones.
- [N7](N7-gap-skipped.md): a jump of the wall clock let a gateway skip its gap.
- [N9](N9-fences.md): a gateway's restart forgot most fences, and one fence never yielded.
- [N9](N9-slewed-clock.md): NTP could slew the clock that orders stays.
- [Register item 5](late-segment.md): a late segment reached a NAT port's next user.
- [N22](N22-move-lets-late-segments-in.md): one VM's move let late segments reach every VM on its host.
- [N25](N25-late-segment-that-fits.md): a late segment whose numbers fit reaches a port's next VM (open).
- [O6](O6-pool-loops.md): a second public subnet, or a TUN device that was down, looped packets.
- [O5](O5-repeated-plug.md): a repeated event made Nova move a VM to a host without an agent (partly open).
- [B62](B62-last-note-dropped.md): after a stall, the config disk kept an old note of the devices.
- [A20](A20-unclaimed-binding.md): deleting a binding bound the port to a host where its VM does not run.
- [D7](D7-skipped-filter.md): packets skipped a VM that should filter them.
- [A10](A10-remote-group.md): a remote group matched the next hop (partly open).
- [D13](D13-icmp-answers.md): a ping admitted any ICMP.
- [P5](P5-stale-sender.md): a stale sender's packets passed a deleted egress rule.
- [D8](D8-fragment-numbers.md): fragments of different datagrams got one identification (partly open).
- [D15](D15-checksums.md): a floating IP spoiled the checksums of UDP-Lite and DCCP.
- [D16](D16-socket-mapping.md): a socket got another public port for each destination.
- [F2](F2-stall-taken-for-sleep.md): a stall passed for idle time, so old packets were delivered.
- [A40](A40-second-translation-by-a-filter.md): datagrams by way of a filter got a second translation.
- [A41](A41-outside-in-a-remote-group.md): at a filter, the outside matched a remote group.
- [C50](C50-late-first-reply.md): a first reply that was seconds late was delivered.
- [W20](W20-named-rule-and-stale-sender.md): a rule that a witness had named still let a stale sender's packets in.
- [register-2](register-2-guest-that-lingers.md): a guest that ran on after its port was bound elsewhere got a second translation (partly open).
- [Register item 3](register-3-address-in-a-pair.md): a port inside another's address pair read `ACTIVE` too early.
- [Register 6 and 7](register-6-overloaded-benchmarks.md): wrongly allowed and mistranslated packets in overloaded benchmarks (not shown to be gone).
- [A45](A45-deleted-filter-route.md): deleting a filter's route gave its datagrams a second translation.
- [C41](C41-offers-and-doubts.md): a fix for C40 gave second translations.
- [C42](C42-host-that-missed-the-move.md): a guest that had run on a host that missed its move got a second translation (partly open).
- [C62](C62-unknown-time-taken-for-a-boot.md): after two hosts had rebooted, an outdated table counted as whole.
- [C63](C63-late-syn-before-the-table.md): a late SYN displaced an open connection, whose NAT port was then given out again.
- [B185](B185-prepared-move-long-over.md): a guest got an old translation from a prepared move that was long over (partly open).
- [B270](B270-move-that-the-list-lacks.md): that still passed gateways that had heard everything.
- [B271](B271-first-visit-after-a-restore.md): a rebooted host took an older table although it had served the guest under an erased binding.
- [B272](B272-old-host-vouched-for-a-former-one.md): a rebooted former host believed that the guest had not been there.
- [B50](B50-move-back-beside-a-dead-gateway.md): the fix for C42 ended a guest's UDP in an ordinary move back.
- [B51](B51-one-spare-for-two-hosts.md): a lingering guest's two hosts turned to the same spare range.
- [K10](K10-power-cut-after-a-deletion.md): a power cut of the site brought a deleted rule back (partly open).
- [R52](R52-late-or-twice-in-a-long-session.md): a session that outlasts a pause let in late packets, and a recording (partly open).
- [B60](B60-late-answer.md): an answer that the underlay had held back let late packets in.
- [B61](B61-copy-ends-a-session.md): a late copy of a packet cost a stream a round trip.

**Down for good, or for no good reason**

- [R4, T2](R4-relay-that-serves-no-stream.md): an agent stayed with a relay that answered probes and served no stream.
- [X1](X1-frozen-relay-without-probes.md): with probes filtered, an agent stayed with a frozen relay.
- [X7](X7-returning-to-a-broken-relay.md): an agent returned every 36 s to a relay that served nothing.
- [R5](R5-slow-path.md): with 1.5 s of delay a host got no config at all.
- [R20](R20-healed-for-streams-alone.md): after a partition, an agent could take 32 s to reconnect.
- [R22](R22-failover-storm.md): at 4,000 hosts, this round's own fixes made a failover swamp the relays.
- [R21](R21-many-different-faults.md): with many different faults at once, a change could take over 3 s.
- [R23](R23-host-cpu.md): with the fixes, 4,000 hosts no longer fit one machine at 20,000 connections a second (partly open).
- [O23](O23-api-starts-late.md): an API server that started while agents were away refused connections for 4 s.
- [Z4](Z4-forgotten-and-brought-back.md): a host that a second restore brought back stayed shut out for a while.
- [Z3](Z3-one-late-timer.md): one late timer kept an agent at a relay that served nothing.
- [X6](X6-new-agent-old-relay.md): a new agent beside a relay of 0.1.0 lost connections.
- [S6](S6-learner-names-a-leader.md): two reboots deadlocked three healthy members.
- [S7](S7-power-failure-in-promotion.md): a power failure during a promotion deadlocked the store.
- [P9](P9-learner-beside-stale-member.md): a member that rejoined beside a stale one never came back.
- [S8](S8-majority-up-and-stuck.md): a majority was up on good disks, and every write was refused.
- [S10](S10-anothers-disk.md): a member started under another's identity.
- [S12](S12-killed-while-founding.md): a kill during founding left an unused store waiting for an operator.
- [X4](X4-founding-token.md): a founder that lost its token kept another from joining.
- [S22](S22-hash-outrun-by-compaction.md): in a store that is half full, probation could last for ever.
- [S9](S9-slow-readers.md): above half of the quota, slow readers never finished.
- [F6](F6-emptied-store-reads-full.md): an emptied store went on reading as full.
- [O3](O3-destination-crashes.md): one host's crash cut off a VM on another.
- [O4](O4-never-activated.md): a short outage made a later, healthy move cut the VM off.
- [Y3](Y3-fell-back-to-a-host-that-forgot.md): a guest that fell back to a host which had lost its state stayed dark.
- [N1](N1-two-routers-release.md): a VM behind two routers gave its only range back, again and again.
- [T8](T8-cut-off-for-an-hour.md): a host that reached no relay stopped forwarding after an hour.
- [R6, D4](R6-devices-stop-packets.md): devices stopped the packet thread for all tenants.
- [R7](R7-port-without-a-slot.md): a port that found no slot was never tried again.
- [R8](R8-config-log-grows.md): the config log grew without bound.
- [R9](R9-slow-disk-at-boot.md): one slow read at boot left a host dark.
- [Re](Re-intact-disk-stays-dark.md): a full disk, or being the only gateway, kept an agent dark after a reboot.
- [W1](W1-dead-hosts-stop-gateways.md): hosts that were switched off stopped every gateway in an outage of the store (partly open).
- [W2](W2-forged-objection.md): one datagram from someone without a key kept a rebooted agent dark (partly open).
- [W3](W3-veto-of-a-whole-tenant.md): a host that missed one deletion carries nothing for that tenant after a reboot (partly open).
- [Z1](Z1-lagging-relay.md): a relay that merely lagged took an agent for one of a lost history.
- [D5](D5-dead-neighbours.md): hosts that were switched off cut the healthy ones off.
- [Rc](Rc-half-cut-gateway.md): a gateway that was cut off from one host lost its packets.
- [N5](N5-two-pools.md): with two public subnets, gateways watched the wrong route.
- [N9](N9-pause.md): a long pause of an agent expired its TCP connections.
- [N9](N9-range-releases.md): releases of ranges in an outage, and across a restore.
- [N9](N9-stays-withdrawn.md): a gateway without a default route stayed withdrawn.
- [R10](R10-damaged-guard.md): one flipped bit in config.guard left an agent without config.
- [R10](R10-slow-catch-up.md): a catch-up of over 15 s never ended.
- [R10](R10-tun-made-again.md): a gateway whose TUN was deleted neither returned nor ended.
- [R11](R11-long-hello.md): a gateway's hello could exceed what a relay reads.
- [R12](R12-tenant-too-large.md): a tenant of over 192 MiB was withdrawn from its hosts in silence.
- [B5](B5-any-update-passed-for-a-move.md): an admin's update that named a host escaped a project's limit of 160 MiB.
- [B42](B42-limits-refused-a-live-migration.md): a full project or store refused the first step of a live migration.
- [P6](P6-bound-to-a-rebooting-host.md): a guest that was bound to a rebooting host lost its TCP connections.
- [P7](P7-silent-old-host.md): an old host that was silent for five minutes lost its guest's TCP connections.
- [Y1](Y1-chown-loses-connections.md): a restart after `chown -R` lost every connection.
- [N23](N23-old-numbers-shut-a-server-out.md): the filter for late segments could hang a connection after a move.
- [Register item 14](register-14-ignored-resets.md): connections hung against a server that ignores resets.
- [A9](A9-stranded-ports.md): VMs stay cut off, and `status` says that all is well.
- [O7](O7-dead-api-server.md): the upgrade's safety check cannot see API servers.
- [C10](C10-false-alarms.md): false break-in alarms.
- [N8](N8-long-paths.md): on an idle link of over 40 ms, shedding never ended.
- [D9](D9-forward-speaks-first.md): a forwarded UDP port stayed shut to its client.
- [D10 (A10)](D10-distant-router.md): source NAT by a router behind static routes carried nothing.
- [D11](D11-offloads.md): two offloads were dropped (partly open).
- [A42](A42-handed-back-to-a-draining-range.md): a packet that a filter handed back was dropped while a range drained.
- [A43](A43-healthy-move-called-off.md): an old host that lost its state ended a healthy move.
- [A44](A44-plug-after-a-call-off.md): the old host's plug was repeated after a move had been called off.
- [C30](C30-called-to-a-stale-relay.md): an agent that was called to a stale relay stayed there for 4 s.
- [C31](C31-echo-of-an-old-clock.md): a rebooted agent dropped a peer's packets for one round trip (partly open).
- [C33](C33-arbiter-without-a-stay.md): a move that never began ended a guest's TCP through NAT (partly open).
- [C40](C40-lost-in-a-restore.md): a restore ends connections that a healthy host still holds (open).
- [B180](B180-own-table-never-confirmed.md): a host doubted its own earlier table for good.
- [B181](B181-stale-table-hid-later-ones.md): a host that had missed a restore threw away connections that were opened since.
- [B182](B182-both-hosts-of-a-move-reboot.md): a prepared move ended TCP if both its hosts had rebooted earlier.
- [B183](B183-move-back-after-two-reboots.md): a prepared move back to a former host still does (open).
- [B184](B184-reused-socket-in-dispute.md): a connection on a reused socket is dropped where two records disagree (open).
- [B280](B280-silent-guest-after-a-restore.md): a silent guest could not be called after a restore, or after both hosts of its move had lost their state.
- [B281](B281-unbinding-ended-a-walk.md): a host that never had the guest hid an earlier table, once the port had been unbound.
- [B282](B282-guest-that-answers-no-probe.md): a silent guest that answers no ARP probe still cannot be called (open).
- [B32](B32-first-backup-holds-agents.md): after a restore of a backup of 0.1.0, no agent was served.
- [B101](B101-tenants-receipt-alone.md): after such a restore, a tenant's receipt was not taken back.
- [B193](B193-keys-taken-back-without-a-receipt.md): keys that came back into a backup of 0.1.0 left no receipt.
- [B31](B31-address-needs-every-gateway.md): a restore ends connections on an address that the backup lacks, if a gateway is silent (partly open).
- [C51](C51-word-lost-in-a-rollback.md): a second move that was given up undid C33's fix.
- [C60](C60-socket-connected-on-an-island.md): a connection from a host that missed the move took its socket's last translation (partly open).
- [B90](B90-large-windows-beside-a-move-back.md): the check for C60 ended transfers with large windows (partly open).
- [B91](B91-late-segment-spoilt-the-next-connection.md): a late segment of a socket's last connection spoilt its next.
- [B170](B170-restart-forgot-a-doubt.md): after a reboot and a restart, a host vouched for a move that it had missed.
- [B171](B171-older-answer-about-a-device.md): the older of two answers about a device won.
- [B172](B172-window-that-the-server-has-shown.md): the check for C60 ended connections after a loss each way, and dropped resets (undone).
- [B173](B173-guest-that-started-during-the-move.md): a guest that started after its move back was prepared got a second translation.
- [B174](B174-late-packets-by-other-roads.md): late packets still reached their socket's next connection.
- [B175](B175-mark-that-the-first-release-leaves.md): a move away from 0.1.0 could end a connection that had C60's mark.
- [B176](B176-any-number-beside-a-fin.md): beside a pending FIN, the check for C60 looked at one number only.
- [B210](B210-window-that-mistranslated.md): B172's window let another connection take a translation.
- [B211](B211-crowded-out-numbers.md): one VM could crowd out the numbers that guard another's flows.
- [B212](B212-fin-after-a-restart.md): after a restart, any number passed beside a pending FIN again.
- [B213](B213-restart-before-a-relay.md): a restart before a relay had answered undid B173.
- [B214](B214-calls-through-a-lagging-filter.md): a VM that had moved could open nothing through a filter whose host lagged.
- [B215](B215-lost-records-in-a-move-back.md): a host that had lost its records did not doubt a move back.
- [C61](C61-old-news-of-a-device.md): a stall during the search for its device cost a new guest its UDP through NAT.
- [F10](F10-overtaken-datagram.md): a healthy new guest lost a datagram to its own host's query.
- [K2](K2-no-store-no-answer.md): an API server that found no store refused connections for 3 s.
- [K5](K5-starting-under-a-leader-that-restarts.md): after a power cut, one store member took 10 s to serve.
- [K6](K6-slow-to-listen.md): a starting API server refused connections for over a second.
- [M1](M1-memory-after-a-checkpoint.md): a host kept the memory that rewriting its config log had taken.
- [M2](M2-released-ports-pile-up.md): a gateway remembered every NAT range that had been given up.
- [B223](B223-what-ends-the-wait.md): nothing said what ends a gateway's wait after a restore.
- [B163](B163-emptied-projects.md): a gateway kept the tables of every project that had deleted everything.
- [L1](L1-success-ends-in-a-panic.md): a command that had succeeded ended in a panic.
- [N40](N40-dark-after-a-restart-and-a-restore.md): after gateways had restarted, a restore left new VMs without NAT for 4 minutes (partly open).
- [R30](R30-late-hosts-probed-harder.md): gateways probed a slow fleet harder, and did not recover.
- [R31](R31-testimony-storm.md): without current config, 4,000 hosts sent the gateways 256,000 packets a second.
- [R32](R32-one-answer-ends-the-search.md): a relay that answered one probe ended the search.
- [S42](S42-api-waits-for-its-note.md): an API server did not start without its `--dir`.
- [T40](T40-offer-after-a-restart.md): an agent that had restarted lost what it sent in the first round trip.
- [W22](W22-rolled-back-before-its-answer.md): an agent that was rolled back to 0.1.0 could lose most of its packets to a peer for good.
- [Y14](Y14-all-is-well-without-a-way-out.md): `status` said that all was well while VMs had no way out.
- [Y15](Y15-cut-between-hosts.md): `status` does not see a cut between two hosts.
- [Z21](Z21-all-is-well-without-a-nat-range.md): `status` did not name a VM that got no NAT range.
- [Register 10](register-10-paused-agent.md): twice, a paused agent never went on (not reproduced).
- [Register 11](register-11-unexplained-losses.md): a stream that stalled, and two first packets that were lost (not reproduced).
- [Register 13](register-13-slow-return.md): a wiped member's return could take 6 s.
- [F11](F11-fragments-give-up-before-their-first.md): later fragments gave up while their first still waited.
- [F6](F6-starting-server-blames-the-store.md): a starting API server said that a sound store had no majority.
- [K12](K12-last-free-ports.md): with the store down, a VM's UDP never found its last free ports.
- [N60](N60-binding-refused-just-after-a-restore.md): just after a restore, a port of 0.1.0 could not be bound to a healthy host.
- [N66](N66-restored-store-closed-again.md): a store that had just been restored was closed as if it had lost changes.
- [N67](N67-one-agent-closes-a-sound-store.md): a starting API server closed a sound store on one agent's word.
- [N63](N63-status-silent-while-an-address-rests.md): `status` passed while a NAT address still rested after a restore.
- [N64](N64-first-range-late-after-a-restore.md): a VM that booted just after a restore could wait 3.1 s for NAT.
- [R50](R50-race-among-starved-relays.md): agents raced relays that were all starved (partly open).
- [B361](B361-late-reply-never-had-its-turn.md): a starved relay whose replies came after the others' was never tried.
- [B410](B410-well-again-with-a-dead-stream.md): a hung relay that was well again got no new stream for 4 s.
- [B411](B411-well-reply-between-rounds.md): a well relay's reply was lost among relays that reset every stream.
- [B430](B430-well-too-soon.md): a hung relay that says too soon that it is well is found late (open).
- [B252](B252-starved-relays-answer-late.md): agents still raced starved relays whose replies came late.
- [R51](R51-shed-for-good.md): a connection that a stall had shed never got in.
- [B4](B4-surge-takes-all-second-chances.md): one tenant's surge took the second chances of all others.
- [R53](R53-cut-from-a-quiet-host.md): a busy gateway did not find its cut from a quiet host.
- [R54](R54-hidden-by-starved-relays.md): starved relays that served nothing hid one that worked.
- [W30](W30-hearsay-stops-a-tenant.md): what one rebooted host passed on stopped a whole tenant on another.
- [W33](W33-status-blames-a-host-that-was-down.md): `status` blamed the underlay after a host's reboot.
- [Z31](Z31-lagging-relay-takes-a-tenant.md): a relay that lagged took away the tenants that it had yet to hear of.
- [Z32](Z32-detours-lapse.md): a gateway that was cut off from over 600 hosts kept detours for only 600.

**One caller against all**

- [A5](A5-strangers-fill-memory.md): a stranger fills an API server's memory.
- [A3](A3-disguised-lists.md): one project stops every API server with lists.
- [A4](A4-refused-writes-block-moves.md): small refused writes block moves.
- [A7](A7-nova-events-fill-the-store.md): one member fills the store with Nova's events.
- [A6](A6-two-projects-take-all-memory.md): two projects take all members' memory.
- [T6](T6-certificate-stalls-relay.md): one host's certificate stalled the relays, even after it was retired.
- [T21](T21-held-packets-take-all-room.md): one sender's held packets kept out everybody's first packets.
- [T22](T22-idle-connections-fill-a-relay.md): a stranger's idle connections kept every agent from joining a relay.
- [Y2](Y2-connections-without-end.md): a stranger who kept connecting stopped all of a relay's handshakes (partly open).
- [D2](D2-costly-frames.md): one VM stalled its host for all tenants.
- [D3](D3-renewal-flood.md): an outsider's flood filled the control sockets.
- [D6](D6-ghost-handshakes.md): handshakes that the VM never finished held its quota for two hours.
- [Y10](Y10-one-packet-builds-an-index.md): one forwarded packet stopped a host for 7 s.
- [Y11](Y11-routed-from-every-interface.md): one packet from a stale host took a gateway 0.4 s.
- [Y12](Y12-strangers-at-the-side-ports.md): idle connections to a metrics or supervisor port used up a process's descriptors.
- [Y13](Y13-strangers-at-etcd.md): idle connections to etcd's client port kept new clients out (partly open).
- [B22](B22-strangers-at-etcds-metrics-port.md): idle connections to etcd's metrics port used up its descriptors.
- [B191](B191-crowd-asks-for-etcds-metrics.md): strangers who asked for etcd's metrics took gigabytes, and stopped its writes.
- [Z20](Z20-many-strangers-cut-supervisors-off.md): strangers at over 128 addresses closed the handshakes of store members (partly open).

**Checks that failed or hid something**

- [F4](F4-simulator-bounds.md): the simulator's bounds and excuses hid wrong answers.
- [X10](X10-first-answer.md): a false accusation of the simulator.
- [replies-to-next-user](replies-to-next-user.md): simulated replies that reached a port's next user.
- [F5](F5-stale-hooks.md): `make planted` and `make mutants` stop at once.
- [F6](F6-flaky-tests.md): tests that fail now and then.
- [B290](B290-lock-in-a-forked-child.md): a forked child kept the lock on an agent's folder.
- [B291](B291-store-that-never-filled.md): a test of a full store did not fill it on a busy machine.
- [B293](B293-judged-before-its-frame.md): the simulator judged a packet before the frame that released it.
- [B460](B460-closed-without-a-word.md): an API server closed a connection without saying so.
- [B292](B292-guest-that-spoke-too-late.md): a scenario's guest spoke too late to meet a resting range.
- [X9](X9-cost-of-the-first-fixes.md): what the first fixes cost.
- [C32](C32-simulator-excuses.md): the simulator could not see three kinds of bug.
- [R34](R34-detour-taken-for-a-loop.md): the benchmark took a detour for a loop.
- [S40](S40-frozen-too-late.md): a test's frozen leader went on saving writes.
