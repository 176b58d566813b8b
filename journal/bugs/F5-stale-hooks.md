# F5: `make planted` and `make mutants` stop at once

**How it showed.** `planted.py` exited with 1, so no planted bug had tested the benchmark since a512ff9.

**Cause.** Mutants and planted bugs find their places by the source's text. That had changed, and no routine check noticed.

**Fix.** Each stale hook breaks the same rule in today's code. `make test` checks that all fit, if Python 3.11 is there.
It does not compile them: `make mutants` does.

**Test.** `make hooks`, which is a step of `make test`.

**Cost.** A second of `make test`.
