# B163: a gateway kept the tables of every project that had deleted everything

**How it showed.** After [M1](M1-memory-after-a-checkpoint.md), a gateway in the soak still grew by 75 KiB a minute. Each minute 17 projects replaced as many others, so the live config did not grow.

**Cause.** Tables keep their room when rows are deleted, and a gateway holds a project for ever. In a test an emptied project took 4.2 KB if it had had 4 VMs, and 5.2 KB after 40.
At 17 a minute that is 70 KiB, so it accounts for nearly all of the growth.

**Fix.** Once a project has no port, a gateway frees those of its tables that are empty.

**Test.** `a_gateway_keeps_little_of_a_project_that_has_deleted_everything` failed before. The soak was not repeated.

**Cost.** None for a project that has a port. An emptied one still takes 1.2 KB in that test, for its version and keys and their place in a hash table.
That is live config, since the store keeps them too, so a gateway still grows with the number of projects that have ever written.

**Attacked.** The test fails without the fix. Otherwise it was only read: the next write makes the tables again, and a gateway suspends no rules that could be lost with them.
