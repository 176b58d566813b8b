# B332: a rebooted host could still end its list with an empty page

**How it showed.** In an attack on [B240](B240-list-changed-between-pages.md), by reading the agent. One that waits for a relay after a reboot tells its core that the log knows nothing. It later applies the saved config, and only then tells the rest.
A question for a page between those two steps got an empty one, and the gateway served a lost address.

**Cause.** B240 took any word from the agent for the log's.

**Fix.** A host gives pages only once it has been told a revision or a loss. That costs nothing.

**Test.** `a_host_that_has_only_been_told_nothing_ends_no_list`. It makes the agent's calls on a core; no real agent was caught in that moment.

**Attacked.** Only by further seeds of `gateways_agree_and_serve_after_any_faults_between_pages`, in which hosts restart between pages. None kept a gateway out.
