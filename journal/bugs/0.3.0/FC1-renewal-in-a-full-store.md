# FC1. A full store refused a certificate's renewal

- **Found by** an outside test of [EC13's fix](EC13-late-order-undid-a-later-one.md), which had caused it. That had been taken for a fair cost, but a lapsed certificate has no other way.
- **Cause:** `enrol` sends a key, and a saved reply needs room.
- **Fix:** an enrolment that changes nothing needs none.
- **Test:** `a_full_store_enrols_a_known_host_again_and_no_new_one`, and the case FC1.
