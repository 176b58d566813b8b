# R6. A list of imported resources breaks off when its marker is deleted

- **Found by:** a second outside test of clients and connectors.
- **How it showed:** The next page got 404.
- **Cause:** An id of Neutron's has no place once it is gone.
- **Fix:** A link names Meshgate's own id too, as an earlier `marker`, which older servers ignore.
- **Test:** `a_link_to_the_next_page_outlasts_its_imported_marker`.
- **Cost:** None.

A client that makes its own link from a deleted id still gets Neutron's answer.
