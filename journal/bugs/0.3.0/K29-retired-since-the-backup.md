# K29. A restore into a wiped store served a host that had been retired

- **Found by:** the project's documents.
- **How it showed:** if a stolen host's name had joined again at the same address, the thief's certificate was good until a receipt came back. So were the earlier ones of a name that the backup lacked.
- **Cause:** the fleet file named a machine by name, role and address, which its successor shares.
- **Fix:** the file has each name's count of retirements. A restore retires an agent with a lower one, and revokes every certificate below it.
- **Test:** `a_fleet_file_shuts_out_each_thief_whose_name_and_address_another_machine_has_taken`.
- **Cost:** such a successor gets a new id. A file of 0.3.0 has no counts, so write it again.
