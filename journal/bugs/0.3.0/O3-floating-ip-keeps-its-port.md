# O3. After the documented rollback, no API server of 0.2.0 starts

- **Found by:** an outside test of the operator's tools.
- **How it showed:** A floating IP whose port on a shared network was deleted looked idle, and kept a field that 0.2.0 refuses.
- **Cause:** Only the copy was removed.
- **Fix:** A refresh in the lender clears the field, also in older stores. A port that was deleted before its copy was made used to leave a refresh due for ever; that is mended too.
- **Test:** `a_floating_ip_forgets_a_port_abroad_that_is_deleted_before_or_after_its_copy_is_made`.
- **Cost:** One more write after such a deletion.
