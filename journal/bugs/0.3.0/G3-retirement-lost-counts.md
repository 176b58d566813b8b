# G3: `meshgate retire` lost a paused host's counts, and said nothing

**Found by** an outside test of the guests' services.

**How it showed.** A pause of 2 s during the command lost 200,000 bytes in every ledger.

**Cause.** The command had the servers read the host, and threw their answers away. A retired host was no longer called silent.

**Fix.** It tries for 10 s. If the host stays silent, the command says so, and each ledger names it in `silent_hosts` for that time, for good.
Refusing without `--force` was rejected: a dead host must be retired to free its addresses, and `--force` also skips the check for bound ports.

**Test.** `a_retirement_waits_for_a_paused_hosts_counts_or_the_bill_names_that_host`, `a_host_that_never_answers_again_is_named_for_the_time_of_its_silence`, and the case G3.

**Cost.** Retiring a dead host takes 10 s more.

**The rest.** A host that was retired with `--force`, by the API alone, or at another server, was named nowhere. Each ledger now records [a gap](K19-bills-hid-their-gaps.md) from its last reading, unless that host has had no device since.
