# C23: a guest that is adrift can get a second translation

**How it showed.** The `adrift` seeds 4000003024738 and 4000003028038 are `mistranslated`: a UDP flow leaves from a second public port.

**Cause.** Not traced.

**Fix.** Open.

**Test.** `a_guest_that_runs_on_while_it_is_adrift_keeps_its_translation`, expected to fail.

**Cost.** None.
