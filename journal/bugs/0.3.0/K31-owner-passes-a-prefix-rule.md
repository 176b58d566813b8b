# K31. A network's owner passed a guest's prefix rule

- **Found by** a review of the project's own documents.
- **Seen:** The documents admitted that it could send from any address.
- **Cause:** Nothing compared a source with its project.
- **Fix:** A guest's port sends from no other project's address on its network. The owner's does not within one subnet, where nothing needs forwarding.
- **Test:** `projects::a_networks_owner_poses_as_no_guest_to_its_neighbours_on_the_subnet`.
- **Cost:** none that was measured.
- **Open:** the owner can still send from addresses beyond the subnet. Its middlebox must, and a forged packet is the same bytes. A reverse path check was weighed, and not built: a guest may reach that middlebox by a route
  of its own, which no config shows, and the owner writes the routers' routes, so it could pass the check at will. The expected failure is `a_networks_owner_sends_its_guests_nothing_from_an_address_that_no_route_leads_to_it`.
  DNS as a way out and posing within the owner's project cross no border. Keystone's cache is not touched here.
