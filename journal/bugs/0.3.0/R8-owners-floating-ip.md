# R8. A floating IP that leads to another project's port is lost, or keeps both out (also R9)

- **Found by:** a second outside test of clients and connectors.
- **How it showed:** A second import disassociated it silently. A first one failed, if the owner's id sorted first.
- **Cause:** A port with other addresses was deleted and made again. Ports abroad came in the same stage as what names them.
- **Fix:** Such a port is changed in place. What a project names of others is a part of its digest. All ports come before what names them, and each staged project is closed before any is written.
- **Test:** `an_owners_floating_ip_follows_a_guests_port`.
- **Cost:** A project that shares is closed until the end of the run.
