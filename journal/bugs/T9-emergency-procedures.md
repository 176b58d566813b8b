# T9: both emergency procedures for certificates failed as written

**How it showed.** With all certificates lapsed, `enrol` could not renew an agent. After a new secret, a running relay served the stolen certificate
and refused the new ones. The thief also kept every tunnel secret.

**Cause.** Renewing an agent calls the API, which the guide renewed last. Processes read `ca.pem` only at their start. No step rotated the tunnel's keys.

**Fix.** The guide renews the API servers first, and has a procedure for replacing the secret. A process reads `ca.pem` again with its certificate.
The procedure still restarts everything, for etcd and for open streams. The fleet's keyring notes the authority, and an API server that brings another has every key rotated, as after a retirement.
The secret that seals the keyrings' receipts is replaced too.

**Test.** `certificates::lapsed_certificates_*` and `certificates::a_new_secret_*` follow the guide. `a_running_process_trusts_only_*` shows the reload.

**Cost.** The control plane is down while the secret is replaced. The authority is first noted by an upgraded API server, so replace the secret after the upgrade, not with it.
A backup from before it cannot open later receipts.
