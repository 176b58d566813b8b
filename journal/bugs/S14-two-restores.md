# S14: two restores at once both reported success

**How it showed.** Both printed "Restored", and only one had been.

**Cause.** Each checked the store's epoch, and both had chosen the same.

**Fix.** A restore reports success only if its own switch moved its claim on.

**Test.** `of_two_restores_at_once_only_the_one_that_took_effect_says_so`.

**Cost.** A restore whose answer is lost, and which another follows at once, fails although it took effect.
