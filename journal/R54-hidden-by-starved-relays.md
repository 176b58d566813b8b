# R54: starved relays that served nothing hid one that worked

**How it showed.** In tests of the selector, against the fix of [R50](R50-race-among-starved-relays.md). A well relay that answered no probe was found after 4.4 s.
One of eight that was starved too, but served, was never found. Both failed before that fix too.

**Cause.** While an agent gave a starved relay its 4 s, it tried no other. And its rounds ask half of eight relays in turn, so the round that ended the 4 s always asked the same half.

**Fix.** During that wait it probes every relay, and tries one that does not answer in each round.

A well relay whose replies took over 60 ms was still never found, since the starved one had been given more time by then. Such a reply now ends that wait.
Test: `nor_one_whose_replies_come_after_theirs`.

Still open, as R50: if the one that serves is starved too, each of the others takes 4 s. Without R50's fix four relays took 4.5 s and not 8.5, but that is the storm.
A stream to a starved relay that will serve looks the same as one to a relay that will not.
Two more are open, and were before this fix. A well relay whose replies take 300 to 500 ms is found after up to 9.6 s: `so_is_a_well_one_whose_replies_take_400_ms`.
A starved one whose replies take 200 ms was not found in 70 s, beside seven that answer as if well and reset every stream: `so_is_a_slow_starved_one_beside_seven_that_reset_every_stream`.
Both are expected to fail. No fix was tried.

**Test.** `starved_relays_do_not_hide_one_that_is_well`. `a_starved_relay_that_alone_serves_is_found_in_time` checks that it is found, and is expected to fail for the time.

**Cost.** A few more probes in every 1.3 s, and earlier streams to relays that answer none.
