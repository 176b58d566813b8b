# B162: gateways that had heard nobody else took each other's word that no epoch was missed

**How it showed.** It was the open part of [B100](B100-gateway-away-for-an-epoch.md). Two gateways are paused, or cut off together, for the whole epoch of a wrong backup. The one that had it is dead at the next restore.
With real processes, 1,376 and 1,392 replies for one tenant reached another (promise 2). In unit tests a lone gateway did the same, and a pair asked for an address that the backup lacked ([N65](N65-address-taken-back-while-it-rests.md)).

**Cause.** A gateway stayed in touch as long as all the others answered, which a lone one always did. And any other's word would do.

**Fix.** It stays in touch only while it also hears a relay or a host, as it does in an outage of the store. One that has heard neither for a hold-down reports its config as no better than a disk,
and takes the word only of one whose config was better than that.

**Test.** `gateways_that_ran_on_and_heard_nobody_else_may_have_missed_an_epoch`, `gateways_that_may_all_have_missed_an_epoch_ask_for_no_address`,
`two_that_were_away_together_learn_of_the_epoch_although_the_third_is_silent` and the episode `gateways_away_for_an_epoch` with seeds 1 and 2 failed before.
`nor_do_two_such_vouch_for_each_other_after_a_restart` came with the fix.

**Cost.** If every gateway was stopped, paused or cut off from all relays and hosts for a hold-down, a restore leaves them out of service for one more. None had carried a packet in that time.
So it is if all that answer were restarted after a hold-down out of touch, or while they waited for a word. No format changes.

**Attacked.** With real processes, one, two and three gateways served after a restore that ended a long outage of the whole control plane, and so did three that were upgraded from 0.1.0.
No test covered stopped agents: `nor_do_two_whose_agents_were_stopped_take_each_others_word` now does. Beside a dead gateway the further hold-down begins only once that is retired ([B223](B223-what-ends-the-wait.md)).
