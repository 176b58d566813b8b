# P7. An empty `domain-name` is refused

- **Found by:** an outside test of the promises.
- **How it showed:** It got 400, although the manual says that it withholds the domain.
- **Cause:** Option 15 was not among those that may be empty.
- **Fix:** It is. Hosts already left an empty one out.
- **Test:** `an_empty_domain_name_is_passed_on_to_withhold_the_domain`.
- **Cost:** None.
