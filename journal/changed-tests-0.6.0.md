# A second reading of the tests that 0.6.0 changed

A reader who wrote none of these changes compared them with the tests of commit d952123a, up to commit a348b3eb and two commits that were about to follow it. Nothing was built or run for this, so each verdict comes from reading.

## Changes that let something pass which the old check caught

| check | why it changed | what can pass now |
|---|---|---|
| The benchmark's own tests (UT5) | The old ones failed on starved cores, so they were wrong. | A fault that shows only in some runs can pass, since one stall of 100 ms allows another run, up to six. Leaks and lost writes still fail at once. A first version also repeated a run for a wrongly allowed packet, and that was taken back after this reading. |
| The drain and the rolling restart (UT2) | The old test blamed the drain for a stalled agent's drops, so it was wrong. | A loss passes if an agent was held up and counted a drop for it. That includes a stall which the restart itself causes. A loss without such a drop still fails. |
| The benchmark's check of a cut (ZN5) | It was wrong once peers carried streams. The 3 s now run during a cut, which is stricter. | A run no longer shows that its cut was in force. Only a test of the launcher does. |
| The benchmark's probes (ZN6) | The old pauses outlasted the run. | The five passes of a change that is over a second late come together, so a late change that flaps is less likely to be seen. |
| keepalived (UT9) | A stall elected the backup, so the old timing was wrong. | A gap in its advertisements of between 0.4 and 3.6 s goes unseen. |
| The case `deposed_leader`, as CI plays it, and `no_router` | They are unchanged, but the interim copy is gone. | They now show only that the store waits. The witnesses are asked only in the variants with `give-up` or the setting. |
| The cases `returns_after_give_up` and `old_and_lagging` | Traffic now needs the operator's word. | They no longer watch for leaks before that word, or before the witness is heard. The cases `five` and `no_witness` do. |
| The model of a power cut | It was rewritten, since the interim copy is gone. | The search leaves out a false word beside a forgotten election, where two of its requirements fail. The fault model names that limit, and no test shows it. |
| An old backup beside a host that is cut off | The gate may stop that host's packets before the receiver can. | The test no longer always shows that the receiver reads and refuses them. No packet may arrive either way. |
| The simulator's addressees and shares | Guests now announce addresses, and reservations outlast shares. | In the new kind `borders`, the network's owner may get a packet for an address that its stale host takes for free. The other kinds have no pairs for a whole subnet. |
| The simulator's verdicts | It held a packet to a history that a restore had erased, which was wrong. | A packet passes if only the erased history forbids it. |
| Two tests of the ledger's clocks | The fix needs the hosts' time. | The test of a long outage no longer covers hosts that tell no time, such as those of 0.5.0. |
| `status` in two tests of gateways, and the short stall | They read once, or measured too early. | `status` may name a fault late, and more rounds count as long stalls. No wrong answer passes. |

## Changes that are as strict, or stricter

| check | verdict |
|---|---|
| Datagrams that name their way or round (KN122, UT4) | The old tests took a late allowed datagram for a forbidden one. The new ones also catch a late forbidden one. |
| UT3, UT6, UT7, UT8 and UT10 | Each repeats only after an answer that says the store was slow, or waits for an event. Their verdicts are the same. |
| The power tests, episodes and four mutants of the interim copy | The design deleted that copy. The replacements require darkness by default, and traffic and writes with the setting. |
| The tests, mutant, excuse and case of the fence between projects | They were deleted with the fence, and came back unchanged with it. That revert also took away two new mutants of the gate, its test of the cache, and a stricter PW7c. |
| The cases V9b and BA8c | Both assumed that a stale host's address could change projects, which the fix forbids. They now require that it does not until that host has caught up, and that the former project gets nothing afterwards. |
| A virtual IP whose holder stays | The old test expected the leak of T2-10. The new one checks the release itself, and the refusal. |
| The simulator's two named seeds | Their deletion was proposed, and was taken back after this reading. |
| KN114, KN116, KN117, KN121, the simulator's grace and resets, and the differential test | All are stricter. |
| Nine tests of guest projects' addresses | A guest must now reserve an address, so each test does. Their assertions are the same, and one expected failure is now an assertion. |
| A network's owner forges a source | The old expected failure wanted a drop under a rule that admits anybody, so it was wrong. The new test checks the rule for a prefix, with and without a route. |
| Three tests of handshakes (ZN4), and five of lost tables (KN41) | Each demanded in one instant what the fix delays on purpose. They now wait 110 or 510 ms of simulated time, so the delay stays bounded. |
| Two tests of `Rotate` | That request is no longer answered, and no agent of 0.4.0 sends it. One assertion about spare ranges went with it, since a term keeps those. |
| The web proxy's idle connection, cookies and closed proxies | They follow the fixes. No refused request reaches a member, and the application's cookie still arrives unchanged. |
| The imported device's filter, the hook's stand-in and the reports of runs | They follow the fixes, and assert the same outcomes. |
| The tests of reserved ports, and six other mutants | They only moved with their code. |

## Tests that may depend on speed

| test | risk |
|---|---|
| `an_old_disk_beside_a_lagging_one_is_noticed_and_the_third_member_brings_the_write_back` | Once API servers testified from their disks, it depended on which witness spoke first. It now empties those disks, and its words are unchanged. |
| `after_a_forced_start_no_member_serves_the_old_epoch` | It fails if the running member stalls for a second just as it is asked for its report. |
| `a_client_that_is_far_from_every_member_saves_its_writes` | Each handshake has about 160 ms to spare, but it is tried again for 90 s. |
| The benchmark's own tests | They fail if six runs in a row are starved, or if a host is over 3 s late and allows a packet. |
| `an_ordinary_seed_loses_no_connection_to_its_faults` | It does not depend on speed. But it is an expected failure, so any change that alters its seed's run can fail it. |
