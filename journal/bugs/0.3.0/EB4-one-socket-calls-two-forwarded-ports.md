# EB4. One socket gets no answer from a second forwarded port

- **Found by** an outside test of the clients.
- **Seen:** ports 8000 to 8009 led to port 80. A UDP socket that had called 8001 got no answer from 8002 in 40 s. A new socket did.
- **Cause, by reading:** both flows have one tuple at the VM, so its answers cannot be told apart, and the second is dropped.
- **Open, and not attempted.** Letting the second flow replace the first would send the first's answers from the wrong port. Linux gives the second caller another source port, which is a second kind of translation for the tables, their records and their moves.
- **Test:** the case EB4, an expected failure.
