# BD3 and BD4. Status on a network that is down or withheld

- **Found by** an outside test of the fixes to the operator's tools.
- **Seen:** [The known issues](../../../docs/known-issues.md#status-on-a-network-that-is-down-or-withheld) say how it shows. It is open.
- **Cause,** as read in the code: Regressions of 0878bb97 and 106d989e. A trunk's `is_awaited` does not read its subports' networks, and a port's status ignores `is_withheld`. A fix was not attempted.
- **Test:** the cases BD3 and BD4.
