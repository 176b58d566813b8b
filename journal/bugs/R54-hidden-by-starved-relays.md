# R54: starved relays that served nothing hid one that worked

**How it showed.** In tests of the selector, against the fix of [R50](R50-race-among-starved-relays.md). A well relay that answered no probe was found after 4.4 s.
One of eight that was starved too, but served, was never found. Both failed before that fix too.

**Cause.** While an agent gave a starved relay its 4 s, it tried no other. And its rounds ask half of eight relays in turn, so the round that ended the 4 s always asked the same half.

**Fix.** During that wait it probes every relay, and tries one that does not answer in each round.

A well relay whose replies took over 60 ms was still never found, since the starved one had been given more time by then. Such a reply now ends that wait.
Test: `nor_one_whose_replies_come_after_theirs`.

That left a starved relay that alone serves, a well one whose replies take 300 to 500 ms, and a slow starved one beside seven that reset every stream. R50's second fix finds those.

**Test.** `starved_relays_do_not_hide_one_that_is_well`.

**Cost.** A few more probes in every 1.3 s, and earlier streams to relays that answer none.
