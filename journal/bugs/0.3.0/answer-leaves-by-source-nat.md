# An answer to the outside left by source NAT (open)

- **Found by** the simulator's seed 6000024004694, at a0f4608b. It fails at 40f59d4d too. Seed 5000024006253 also has an answer from another public address.
- **Seen:** a UDP client on the outside had called 198.18.0.2:78, and got the VM's answer from 198.18.0.5:1605.
- **Cause:** not traced. No fix was attempted.
- **Test:** `an_answer_to_the_outside_leaves_from_the_address_that_was_called` is expected to fail.
