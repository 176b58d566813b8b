# Questions that nothing waits for went before open connections

- **Found by** an outside study of why the workload `region` failed.
- **Seen:** all VMs of 700 hosts booted together, and each asked the gateways about its last life. Open connections broke, and new ones got no answer.
- **Cause:** a gateway's queue gave each question the turn of its own tenant and port. So a packet waited for a round of 700 questions, and was then dropped as overdue.
- **Fix:** all questions wait in one place (`Place::of_question`), with a lane for each host. It counts eightfold, so it gets at most a ninth of the time while packets wait. A question that is a second old is dropped. Renewals and claims keep their tenant's turn.
- **What it gains:** in one run each, 10 broken connections, 47 unanswered ones and 667 overdue packets became none. That was before hosts shared messages, and the case has no lost table and no burst of handshakes.
- **Test:** `the_questions_of_any_number_of_hosts_get_a_ninth_of_the_time_and_each_host_its_turn`.
- **Cost:** at a busy gateway, lost tables become whole later. A state message that has to queue is decoded twice.
- **What remains:** a question is read and decrypted before it is queued. Only the hosts' turns bound that.
