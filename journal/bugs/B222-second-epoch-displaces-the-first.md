# B222: a host's word of the second restore displaced its word of the first

**How it showed.** In a unit test of [B160](B160-epoch-shown-by-a-witness.md). A rebooted gateway that hosts had told of both epochs took the second for the only one.

**Cause.** Of words without a signature it kept only the highest.

**Fix.** It also keeps the least epoch beyond its config. Only the highest outlasts a restart; an epoch that a host has proved does so too.

**Test.** `a_hosts_word_of_the_second_restore_does_not_displace_its_word_of_the_first` failed before.

**Attacked.** Only by reading. A stolen host can name a false epoch only to a gateway that no relay has confirmed, as before.

**Cost.** As for B160. No format changes.
