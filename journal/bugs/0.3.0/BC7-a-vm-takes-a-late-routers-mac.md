# BC7. A VM takes a late router's MAC

- **Found by** an outside test of the fixes to provider networks.
- **Seen:** [The known issues](../../../docs/known-issues.md#a-vm-takes-a-late-routers-mac) say how it shows. It is open.
- **Cause,** as read in the code: `poll_routers` asks four times for each network, answered or not. A fix was not attempted.
- **Test:** the case BC7.
