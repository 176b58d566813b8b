# A4. One floating IP leads to two VMs (also W2)

- **Found by:** an outside test of the API, and one of writes.
- **How it showed:** One that led to a shared network took a port forwarding.
- **Cause:** One fact has two fields, and the check read one.
- **Fix:** `floating_ips::leads_to` reads both, for all who ask.
- **Test:** `a_floating_ip_that_leads_abroad_takes_no_forwarding`.
- **Cost:** None. A floating IP that has both already keeps both, since each was confirmed, until its project deletes either.
