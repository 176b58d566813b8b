# K5: after a power cut, one store member took 10 s to serve

**How it showed.** `tests/machines/rehearse` failed "the cluster heals by itself", in one run of two. A member said "etcd is starting" for 6.5 s.

**Cause.** A starting etcd proposes its own address, and takes no client until that is saved. If the proposal is lost, it tries again after 5 s and two election timeouts.
The third member starts the moment that the other two have a leader, which is also when those end their probation by restarting etcd. The leader took the proposal with it.

**Fix.** Probation ends only once no other member waits or is starting, or after 1.5 s. That first try was still slow in one of 24 power cuts: a member had stopped at once, and
started again under a leader that took a second to stop. So it also waits until the others that are on probation have stopped.
And it stays 150 ms more, so that all can compare and restart together. Without that, the last one typically came a second later than before.
A leader that dies at that moment still cost the starting member 6 s, until [register 13](register-13-slow-return.md) was fixed.

**Test.** `probation_does_not_end_under_a_member_that_is_starting`, and that rehearsal.

**Measured.** Over 6 s for the last member in 4 of 96 power cuts of three members before, and in none of 90 after. The median stayed at 2.1 s.

**Cost.** After a power cut, two members wait up to 1.5 s for a third that answers but is slow to start or compare, or 0.4 s for a silent one.
