# BD5. A running gateway is retired

- **Found by** an outside test of the fixes to the operator's tools.
- **Seen:** [The known issues](../../../docs/known-issues.md#a-running-gateway-is-retired) say how it shows. It is open.
- **Cause,** as read in the code: `require_silent` takes having asked no host for silence. A fix was not attempted.
- **Test:** the case BD5.
