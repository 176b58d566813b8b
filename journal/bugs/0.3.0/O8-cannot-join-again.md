# O8. A host that a restore had left out could not join again

- **Found by:** an outside test of the operator's tools.
- **How it showed:** every new token ended in "it needs a new token to join again".
- **Cause:** the token had the same count as the old certificate, so `join` took the machine for joined.
- **Fix:** that of [O5](O5-retired-certificate.md): the token now has a higher count.
- **Test:** O5's, for the count; the review's `host_joins_again.py` for the whole.
- **Cost:** none.
