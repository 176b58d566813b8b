# T2: after a pause, no worker read one VM's device again

**Found by** an outside stress test of the agent.

**How it showed.** Two VMs of one worker sent bulk UDP, and the agent was paused for 0.5 s. One VM could then send nothing until a restart. Its port stayed `ACTIVE`.

**Cause.** Each copy of a `Device` had its own number of the worker. A reassignment made a new copy while a worker held the old one, so the new reader still found the old, and dropped its one event. Epoll is edge-triggered, and a full socket signals no more.

**Fix.** The number is one atomic beside the file, and is written before the new worker's registration. Gateways' queues use the same code.

**Test.** `every_copy_of_a_device_names_its_present_worker`.

**Cost.** One atomic load for each batch.
