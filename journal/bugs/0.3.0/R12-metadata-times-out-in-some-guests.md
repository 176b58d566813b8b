# R12. Beside a slow Nova, a guest's TCP gave up on metadata

- **Found by** an outside test of the connectors.
- **Seen:** Nova took 30 s, and a guest that allows five repeats, as Windows does, gave up after 13 s.
- **Cause:** the proxy withheld each acknowledgement until Nova had answered, so that a guest learns of a dead proxy.
- **Fix:** it withholds only the request's last 16 bytes, and one fewer every 2 s. The guest goes on repeating, but its count starts again with each byte.
- **Test:** the case R12, and `a_request_is_acknowledged_byte_by_byte_while_it_waits`.
- **Cost:** a guest no longer learns of a proxy that dies after 32 s of waiting.
- **Rejected:** acknowledging everything after a few seconds, which would give that up for most slow answers.
