# Bugs of release 0.5.0

These include the bugs that their fixes made. [The known issues](../../../docs/known-issues.md) are those that are open.

- [B1-1. A bad block in a log lost confirmed writes](B1-1-holed-log.md)
- [B1-2. Members that a forced start had dropped gave up the forced one](B1-2-dropped-members-go-on.md)
- [B1-3. A stale note raised the alert of lost writes](B1-3-stale-note.md)
- [B1-4. A host from another cloud forbade `give-up`](B1-4-foreign-witness.md)
- [B1-5. Members forgot a witness in a second power cut](B1-5-members-forget-a-witness.md)
- [B1-6. A forced start hung beside a running member of 0.5.0](B1-6-forced-start-beside-the-last-release.md)
- [A pair that had no right to an address left a release of it](B3-1-a-pair-without-a-right-left-a-release.md)
- [An address that the store did not know to be held brought another project's packets](B3-2-unrecorded-holder-at-a-stale-host.md)
- [A guest's deleted port went on talking to other projects, and other gaps of the gate](B3-3-a-deleted-port-closes-no-gate.md)
- [B4-1. A repeated SYN left from a second port after a loss and then a restart or a move](B4-1-syn-after-a-loss-and-a-restart.md)
- [B4-2. A network's owner still forges a source in four ways (open)](B4-2-owner-still-forges-a-source.md)
- [B4-3. A member's edits made an evacuation fail](B4-3-edits-fail-an-evacuation.md)
- [B4-4. A route on a second router ends open connections (open)](B4-4-route-on-a-second-router.md)
- [B4-5. An imported public VIP reached no member, and the import listed no loss](B4-5-imported-public-vip.md)
- [B4-6. A guest's stream reaches the owner's floating IP (open)](B4-6-routers-address-becomes-a-floating-ip.md)
- [One partition delivered a project's packets to another](KN1-announced-address-in-a-partition.md)
- [Hosts that are many seconds late (narrowed)](KN2-hosts-that-are-many-seconds-late.md)
- [A rollback to 0.4.0 lets flows to a stale host pass again](KN5-a-rollback-beside-a-stale-host.md)
- [A one-way stream to a host of 0.4.0 stalls in an outage of the relays](KN7-an-old-host-in-an-outage.md)
- [A name server that was deleted under 0.4.0 went to another project](KN13-server-deleted-before-the-upgrade.md)
- [A VM of a network's owner passed a guest's rule with a forged source](KN17-owner-forges-a-source.md)
- [KN23. A second power cut took the interim copy](KN23-second-cut-takes-the-copy.md)
- [KN25. A frozen supervisor kept the store full](KN25-frozen-supervisor-stops-writes.md)
- [KN26. A ruined member that logged to the journal waited for room](KN26-ruined-member-waits-for-room.md)
- [KN28. A forced start served the old epoch for a moment](KN28-forced-start-serves-the-old-epoch.md)
- [KN31. A disputed database could be deleted](KN31-disputed-database-overwritten.md)
- [KN33. A member that had missed a restore filled the store](KN33-follower-judges-the-quota.md)
- [Host queries failed after a restart during a store outage](KN34-host-queries-after-a-restart.md)
- [KN39. `wait` failed at a server that had only just lost the store](KN39-wait-beside-a-server-just-cut-off.md)
- [A DNS socket asked from a second public port](KN40-second-port-for-dns.md)
- [A repeated SYN left from a second port if the store was quicker than the gateway](KN41-syn-before-the-report.md)
- [Answers followed a floating IP beyond its first 2,048 calls](KN42-more-than-2048-calls.md)
- [KN66. A reboot lost what nobody had read of a listener's totals](KN66-listeners-totals-after-a-reboot.md)
- [KN67. A project that a restore erased was billed as nobody](KN67-an-erased-payer.md)
- [KN68. A clock that was slow for long left traffic in hours that had ended](KN68-a-clock-that-is-slow-for-long.md)
- [The simulator could not see some leaks](KN110-the-simulators-allowances.md)
- [KN113, KN114, KN116, KN117, KN121. Allowances of the promise checker and the benchmark](KN117-allowances-of-the-checks.md)
- [KN122, UT4. Tests took a late datagram for a forbidden one](KN122-a-late-datagram-taken-for-a-forbidden-one.md)
- [After a restore, a public listener reached a private pool](LD1-erased-config-reaches-a-new-member.md)
- [A rule that is deleted just before an outage admits throughout](LD2-a-rule-deleted-just-before-an-outage.md)
- [LD3. The interim copy brought back a deleted rule](LD3-interim-copy-lacks-a-write.md)
- [After a reboot, the old network reached a switched guest](LD4-old-network-after-a-reboot.md)
- [A guest reached its rebooted host's kernel](LD5-guest-before-the-filter.md)
- [A restarted relay lets a newcomer talk to a stale host](LD6-a-newcomer-beside-a-restarted-relay.md)
- [A flat network reached a host during a change of bridges](LD7-change-of-bridges.md)
- [LD8. A leader with a wrong MTU was never replaced](LD8-leader-gets-no-large-packets.md)
- [A public subnet's `gateway_ip` could take a tenant's address](LD9-gateway-takes-a-tenants-address.md)
- [Repeated lost tables left a VM too few NAT ports](LD10-lost-tables-end-a-vms-growth.md)
- [One project's writes exceeded a host's number of proxies](LD11-proxies-beyond-a-hosts-capacity.md)
- [OP1, XD2, XD8. With containers, a backup said "Saved" and was nowhere](OP1-backup-saved-nowhere.md)
- [OP2. With a full `/run`, no agent started](OP2-full-run-stops-the-agent.md)
- [OP3, OP8. A wrong copy of the meters was taken for their end](OP3-false-end-of-the-meters.md)
- [OP4, XD1. A `#` in `meshgate.env` dropped later flags](OP4-a-comment-drops-flags.md)
- [OP5. After a power cut, no alert paged anybody](OP5-nobody-is-paged.md)
- [OP7. The import opened a private pool, and could not be repeated](OP7-l7-policies-in-the-import.md)
- [OP9, XD5. `meshgate run web` could not start on an IPv6 underlay](OP9-web-on-an-ipv6-underlay.md)
- [OP10, KN90. The import refused a public VIP, and did not leave a server that hung later](OP10-import-of-a-public-vip.md)
- [OP12. A restore failed over a slow link](OP12-restore-over-a-slow-link.md)
- [A host that wakes from a pause delivers by a deleted rule](PR1-a-host-that-wakes-delivers-by-a-deleted-rule.md)
- [Under 0.4.0, any user's calls left from privileged ports](PR4-privileged-ports-under-an-old-host.md)
- [PR6. `meshgate status` showed only one server's `LIMITED`](PR6-one-servers-limits.md)
- [QS1. `give-up` lost writes that every relay held](QS1-give-up-ignores-running-relays.md)
- [A name server's address went to another project although it was still named](QS2-server-deleted-just-after-its-naming.md)
- [QS3. No VM talked beside a member that was really off](QS3-dark-beside-a-silent-machine.md)
- [Pages left out rows when their marker was deleted](QS4-pages-leave-out-rows.md)
- [QS5. One ruined database kept the site dark](QS5-ruined-leader-keeps-the-site-dark.md)
- [QS6. One cut link kept the site dark](QS6-one-cut-link-keeps-the-site-dark.md)
- [QS7. An objection outlived the mended disk](QS7-objection-outlives-the-mended-disk.md)
- [Two writes were "over 20000 writes a second"](QS8-two-writes-are-over-the-rate.md)
- [QS9. Relays timed out beside a silent member](QS9-relays-time-out-on-the-copy.md)
- [RP5. Another spelling of a path passed a `REJECT` policy](RP5-another-spelling-passes-a-policy.md)
- [RP11. The resolver ignored a forwarder's error that had no question](RP11-a-bare-error-of-a-forwarder.md)
- [A receiver takes a port that has been bound elsewhere](SH3-a-port-that-is-bound-elsewhere.md)
- [The fence between projects leaks, and is an exception to promise 5](SH7-the-fence-between-projects.md)
- [No floor binds on a provider network](SH8-no-floor-on-a-provider-network.md)
- [Restarted relays cut off a host that has missed no revocation](SH9-a-restarted-relay-guesses-a-revocation.md)
- [A public VIP went on translating an address that had gone to another project](SV1-public-vip-outlives-its-network.md)
- [A new MAC on the VIP's port killed a web load balancer](SV2-new-mac-kills-a-web-balancer.md)
- [A full subnet kept a proxy on a host that was taken out](SV3-full-subnet-keeps-a-proxy.md)
- [`status` hid the proxies of a host that was taken out](SV4-status-hides-a-hosts-proxies.md)
- [One project took every proxy of the cloud](SV5-one-project-takes-every-proxy.md)
- [A load balancer's proxy can call the resolver and the metadata service](SV6-a-proxy-calls-the-hosts-services.md)
- [A later edit wiped an SR-IOV port's `network-vif-plugged`](SV7-edit-wipes-a-plug.md)
- [An admin's floating IP for a guest's port went to the network's owner](SV8-floating-ip-in-the-owners-project.md)
- [The retry of a saved write got 400](SV9-retry-of-a-saved-write-gets-400.md)
- [SV12. `whois` named the wrong project, or left out the right one](SV12-whois-names-the-wrong-project.md)
- [New proxies exceeded the quota of ports](SV13-proxies-exceed-the-quota-of-ports.md)
- [T1-1, T1-2. A chooser kept a member's lease for too long](T1-1-leases-outlast-their-verdicts.md)
- [T1-3. A new route to a middlebox ended a VM's connections to a load balancer](T1-3-a-route-ended-a-vms-balanced-connection.md)
- [T1-4. Turning port security on resets open connections (open)](T1-4-port-security-resets.md)
- [`If-Match` did not guard a public VIP's QoS policy](T1-5-if-match-misses-a-vips-policy.md)
- [T1-6. A connection that has lost its NAT ports hangs (open)](T1-6-lost-nat-connection-hangs.md)
- [A reload of the machine's firewall removed Meshgate's filters for good](T2-1-firewall-reload.md)
- [T2-2. Hosts from another cloud closed a healthy store](T2-2-hosts-from-another-cloud.md)
- [A leftover address pair got the packets of the project that had the address next](T2-9-pair-gets-the-next-projects-packets.md)
- [A virtual IP went to another project beside its holder's stale host](T2-10-restore-frees-a-virtual-ip.md)
- [T3-1. A pause of the old host aged the flows that were copied ahead](T3-1-a-pause-aged-the-copy.md)
- [T3-2. UDP flows that found no room stayed dead, and then got a second port](T3-2-reported-flows-without-room.md)
- [T3-3. A restart or a move forgot that a caller's flow had been replaced](T3-3-a-replaced-flow-was-forgotten.md)
- [T3-4. NAT ports went to another project after 4 minutes (partly open)](T3-4-nat-ports-change-projects-early.md)
- [T3-5. A kill just after a run's report was taken reset its connections](T3-5-a-kill-after-a-report-was-taken.md)
- [T3-8. One lost datagram leaves a moved VM's flows on its old host (open)](T3-8-a-move-leaves-its-flows-behind.md)
- [An imported port's device had no filter for a moment](UT1-filter-gone-for-a-moment.md)
- [UT2. The test of a drain allowed no loss, even to a stalled agent](UT2-a-drain-beside-a-stall.md)
- [UT3, UT6 to UT10. Six tests raced with the programs](UT3-tests-that-raced.md)
- [UT5. The benchmark's tests depended on time](UT5-the-benchmarks-tests-depend-on-time.md)
- [A restore ended connections from ports 512 to 1023](VC2-restore-ends-calls-from-low-ports.md)
- [A UDP socket on a reserved port was seen from two public ports](VC4-low-socket-seen-from-two-ports.md)
- [TCP did not take reserved ports in turn](VC5-low-ports-not-taken-in-turn.md)
- [WL1. A client without a certificate passed `MANDATORY`](WL1-resumed-session-passes-mandatory.md)
- [WL2. HAProxy hung on its own warnings](WL2-haproxy-waits-for-its-warnings.md)
- [WL4, WL16, KN57, WL3. A retired HAProxy decided by its old config](WL4-retired-process-admits-a-revoked-client.md)
- [WL5, RP7, RP2. A proxy forgot its members' health, or blamed them for its agent](WL5-a-reload-forgot-health.md)
- [WL6, RP1, RP6, RP10. Checks borrowed the pool's options](WL6-checks-borrowed-the-pools-options.md)
- [WL7, RP3, RP4. Cookies of several pools, and of the application](WL7-cookies-beside-policies.md)
- [WL12. TLS took what the tenant had left out](WL12-versions-and-ciphers-left-out.md)
- [WL13, XD3, XD4, SV10. The API and HAProxy judged certificates apart](WL13-chains-dropped-or-refused-later.md)
- [WL14, RP8. A listener on a high port could not bind](WL14-listener-on-a-source-port.md)
- [WL17. A frozen HAProxy waited for Barbican](WL17-frozen-proxy-waits-for-barbican.md)
- [XD6. Kolla's inventory put the cloud's public API on a gateway](XD6-gateways-on-kollas-load-balancers.md)
- [XD7. Threads used up a proxy's memory before it served](XD7-threads-use-up-the-memory.md)
- [Terms came at a few hundred for each round trip](ZN1-terms-one-at-a-time.md)
- [Lost tables' first questions broke other hosts' connections](ZN2-first-questions-break-others.md)
- [Questions that nothing waits for went before open connections](ZN3-questions-before-open-flows.md)
- [Each held packet caused a handshake](ZN4-a-handshake-for-each-packet.md)
- [ZN5. The benchmark called a run with a `cut` invalid, and excused the host](ZN5-a-cut-made-a-run-invalid.md)
- [ZN6. The benchmark said "never" of a change that worked](ZN6-never-of-a-change-that-works.md)
- [`evacuate` took a port from another host, and left others behind](evacuate-took-a-port-that-had-left.md)
- [A client 400 ms from the store saved nothing](far-client-saves-nothing.md)
- [A host that booted with a fast clock lost its saved counts](fast-host-lost-its-saved-counts.md)
- [`join` ignored its certificate's name, and a guide hung](join-ignored-the-certificates-name.md)
- [A packet passes a stale receiver on a shared network (the check was wrong)](seed-9000281001882-a-packet-passes-a-stale-receiver.md)
- [The gate held a packet that was overdue, and sent it later](the-gate-held-overdue-packets.md)
