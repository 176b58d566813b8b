# D4. Making a subnet again ended its addresses' quarantine

- **Found by:** a review of the causes of other bugs.
- **How it showed:** another project got one by name, and the outside's packets with it.
- **Cause:** a claim was looked for only under the subnet's id.
- **Fix:** a public address is looked for under every subnet and network.
- **Test:** that of [D3](D3-public-ipv6-on-a-shared-network.md).
- **Cost:** a look-up for each external IPv6 subnet and shared IPv4 pool.
