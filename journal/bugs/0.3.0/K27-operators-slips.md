# K27. Only a "never" guarded an operator's slips

- **Found by:** the project's documents.
- **How it showed:** `retire` took a gateway that still forwarded, `init` founded a wiped cloud whose relays were down, and `restore` ran beside a gateway of 0.2.0.
- **Cause:** nothing checked.
- **Fix:** `retire` refuses a gateway that is connected, or that a host still hears. `init` needs a relay, and gives agents 4 s to speak. `restore` refuses while the store lists an agent of 0.2.0.
- **Test:** `a_gateway_that_is_connected_is_retired_only_by_force_or_once_it_has_left`, and the cases K27a to K27c.
- **Cost:** a gateway's retirement takes a second more, and asks every host. `init` takes 4 s.

The first fix held that no program can see a gateway that is cut off. That was wrong: one that is cut off only from the relays goes on probing hosts. The case then showed that a lone gateway does not, so hosts now probe it when they are asked.

## What no program can see

- A gateway that no relay and no connected host hears sends the same as one that is off: nothing.
- A wiped store, with no agent heard and no API server's note, has the bytes of a new one.
- A wiped store has only the backup and the fleet file. A file from before a retirement or an enrolment is the right file of a history without those. Once a relay or an agent hands its receipt back, the retirement is repeated.
- Until an API server of this release runs, the store of an upgrade is that of 0.2.0, which records no format.

`a_fleet_file_from_before_a_retirement_lets_no_thief_into_a_wiped_store` expects the third to fail.
