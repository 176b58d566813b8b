# `join` ignored its certificate's name, and a guide hung

- **Found by** an outside test of the operator's tools.
- **Seen:** a cloned or renamed host was told that it had joined already, or that its old name was retired. "Replacing the secret" hung in a cloud with metadata.
- **Cause:** only the count of retirements was compared. The guide put back the API server's files after the step that needs that server.
- **Fix:** the name is compared too, and a new certificate also restarts the host's other units. The guide puts the files back first, and `found` says when no API server answers.
- **Test:** `a_renamed_machine_joins_by_its_new_name`. `make test-packages` has the guide's new order.
