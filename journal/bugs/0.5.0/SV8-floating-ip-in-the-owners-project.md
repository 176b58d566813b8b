# An admin's floating IP for a guest's port went to the network's owner

- **Found by** an outside test of what projects share.
- **Seen:** a service made a floating IP for red's port on a shared network, and named no project. The owner was charged for it, and red could not see it.
- **Cause:** the write went to the tenant that stores the port.
- **Fix:** it goes to the tenant of the port's project, as that project's own request would.
- **Tests:** `an_admins_floating_ip_goes_to_the_project_of_its_port`, and the review's case SV8.
- **Cost:** such a request first reads the store's revision. Floating IPs that were made before stay where they are, since an admin may have meant that.
