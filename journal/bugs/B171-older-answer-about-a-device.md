# B171: the older of two answers about a device won

**How it showed.** By reading, and then on a real TAP. Two answers about one device could reach the packet thread in one turn, as when it is found and has been reopened meanwhile.
The datapath then ended up with the earlier run, or took a used device for an unused one. So a resumed guest could pass for one that had stayed or booted.

**Cause.** The agent took the answers from the end of their list. The tests of [C61](C61-old-news-of-a-device.md) read the list from its start.

**Fix.** It is a queue, and the tests take from it as the agent does.

**Test.** `the_later_of_two_answers_about_a_device_stands` failed before, and so did two of C61's tests once they took the agent's order.

**Cost.** None.

**Attacked** by taking the answers from the queue's other end, which the test catches. Nothing else was found.
