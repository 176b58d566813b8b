# BC8 and BC9. Virtual IPs in a cloud without gateways

- **Found by** an outside test of the fixes to virtual IPs.
- **Seen:** [The known issues](../../../docs/known-issues.md#virtual-ips-in-a-cloud-without-gateways) say how it shows. It is open.
- **Cause,** as read in the code: BC8 is a regression of 26cbe9f7: one witness's silence is enough. BC9: the witnesses are always the same three hosts. A fix was not attempted.
- **Test:** the cases BC8 and BC9.
