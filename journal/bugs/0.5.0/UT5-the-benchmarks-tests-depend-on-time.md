# UT5. The benchmark's tests depended on time

- **Found by:** a review of unsteady tests. Five of nine runs failed on busy cores.
- **How it showed:** a "valid" run had dropped connections, had few of them, or ended without a report.
- **Cause:** a run is invalid only if its generator lags, so starved agents do not make it so. Five tests also ran their fleets at once.
- **Fix:** the runs take turns. Each test asserts what no lack of CPU can cause, such as a leak or a lost write, on every run. Its other checks fail it too, unless the kernel starved a bystanding thread during that run. Such a run is played again, up to six times, and the test fails if none passes.
  A packet that was wrongly allowed fails the test at once, although a host that is over 3 s late can cause one. A first version repeated such a run if it reported any late change. A second reader found that this could hide a rare leak, so it was taken back.
- **Not chosen:** to call such a run invalid in the benchmark itself. A fleet that is short of CPU is a result that the benchmark must report.
- **Not traced:** the one `wrongly_allowed` that the review saw, in a run whose changes took up to 11.8 s.
