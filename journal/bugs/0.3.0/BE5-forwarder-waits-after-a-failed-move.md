# BE5. Forwarder waits after a failed move

- **Found by** an outside test of the fixes to moves.
- **Seen:** [The known issues](../../../docs/known-issues.md#forwarder-waits-after-a-failed-move) say how it shows. It is open.
- **Cause,** as read in the code: BE5a is a regression of 9f8ac0c8. A new binding restarts the table's age, and a host without a table hands none over. A fix was not attempted.
- **Test:** the case BE5.
