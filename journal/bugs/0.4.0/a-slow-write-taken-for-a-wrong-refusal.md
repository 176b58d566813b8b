# The checker took a slow write for a wrong refusal

**What was seen.** CI failed in `make smoke`: the episode `full_store` got 504 where it wanted a 503. The same commit had passed on another machine.

**Cause.** The episode took the first answer that was no success for the store's refusal. But a commit that gets no answer in 2.8 s ends in 504, whatever the store holds.
With the episode starved on one busy core, two of three runs gave that very verdict, with a nearly empty store and no word of a lack of space in any log.
CI's own records were gone, so its cause is inferred: the verdict came 36 s into an episode of which 12 s are played, so its set-up had been slow too.
CI built the servers without optimisation, and played 17 clouds at once.

**A wrong guess.** etcd can apply a write and still answer that it is full, which also ends in 504. Nothing in the reproductions showed that.

**The fix.**

- The episode repeats a write that ran out of time, under its key. The refusal must now also say that it is for space, which it did not have to before. The delay is recorded as a missed deadline.
- Any single observation of a 504 counts as a missed deadline, and no longer as a wrong outcome. `make contract` still fails for it, and `make smoke`, which judges no deadline, does not.
- CI builds with the optimisation of `make test`. That costs build time, and leaves the clouds more of the machine.
