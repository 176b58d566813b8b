# T6: one host's certificate stalled the relays, even after it was retired

**How it showed.** Hellos of 4 MB on 150 streams delayed honest hosts' changes by 24 s. Ten that waited for a revision held 875 MiB.

**Cause.** The relay decoded before it checked the certificate, and limited neither an agent's streams nor what it sent.

**Fix.** Nothing is read from a retired certificate, even on a stream from before. An enrolled one has 4 streams and one budget for all of them:
1 MiB a second, with 8 in advance, of which a hello takes half. Beyond that its streams are left unread. A turn reads 256 KiB of one stream.
Of a hello's lists of objects, only those of 32,768 held tenants are kept. A gateway's hello may be longer than 4 MiB only by 512 bytes for each tenant in the store.

**Test.** `certificates::a_hosts_certificate_gets_a_few_streams_*`, `certificates::nothing_is_read_*`.

**Cost.** An agent that reconnects more than 16 times in a row waits up to 0.7 s for each further time.
