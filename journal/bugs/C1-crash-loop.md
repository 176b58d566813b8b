# C1: a crash loop gave every UDP flow a second translation

**How it showed.** An agent failed to start for half a minute, with its state intact. Afterwards its VMs' UDP flows had other
public ports.

**Cause.** Every start, even a failed one, added a second to the host's clock. With a restart every 100 ms that ran ten times too
fast, and the flows expired.

**Fix.** The clock is saved at every step, and resumes 1 ms later. So it never gains on real time.

**Test.** `a_crash_loop_expires_no_flow`, the scenario `crash_loop`, and the simulator's `adrift` seeds.

**Cost.** One store to mapped memory for each step.
