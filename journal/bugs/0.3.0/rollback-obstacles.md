# Nothing named the records that would stop a rollback

- **Found by:** the review, from [O3](O3-floating-ip-keeps-its-port.md).
- **How it showed:** the operator went by a list in the guide, and learnt of a miss when no old API server started.
- **Cause:** no command looked.
- **Fix:** `meshgate check-rollback` reads each record by the schema that the old release printed. So a field that is added later is found too. A few values that 0.2.0 decodes and gets wrong, such as IPv6 subnets, are listed by hand.
- **Test:** `each_record_that_would_stop_a_rollback_is_named`.
- **Cost:** the program holds three schemas.
