# BD6. A move stays prepared beside a dead relay

- **Found by** an outside test of the fixes to the API.
- **Seen:** [The known issues](../../../docs/known-issues.md#a-move-stays-prepared-beside-a-dead-relay) say how it shows. It is open.
- **Cause,** as read in the code: 0878bb97 chose this, so as never to call off a move that has happened. It applies even if the new host was seen to die. A narrower rule was not attempted.
- **Test:** the case BD6.
