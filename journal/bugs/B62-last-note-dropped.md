# B62: after a stall, the config disk kept an old note of the devices

**How it showed.** In a review of [O5](O5-repeated-plug.md)'s fix, and then in a test.

**Cause.** Sixteen notes could wait for the disk, and later ones were dropped. So the copy stayed old until some device changed again, and a host that then lost its runtime folder could miss a plug.

**Fix.** Only the latest note waits.

**Test.** `the_disk_gets_the_last_note_after_a_stall`.

**Cost.** None.

**Attacked** with 200 bursts of up to 20 notes, and a disk that refuses writes and then recovers (`and_after_a_burst_or_a_failure`). The last note always arrived.
