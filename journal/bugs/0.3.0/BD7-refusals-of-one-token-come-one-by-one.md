# BD7. Refusals of one token come one by one

- **Found by** an outside test of the fixes to tokens.
- **Seen:** [The known issues](../../../docs/known-issues.md#refusals-of-one-token-come-one-by-one) say how it shows. It is open.
- **Cause,** as read in the code: Those that wait for a check do not share its refusal. A fix was not attempted.
- **Test:** the case BD7.
