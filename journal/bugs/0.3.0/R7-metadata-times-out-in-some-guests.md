# R7. A long answer of the metadata service never came

- **Found by** an outside test of the connectors.
- **Seen:** a guest that kept an MTU of 1,500 on a network of 1,370 got answers of 1,000 bytes, and none of 3,000.
- **Cause:** the proxy sent segments as long as the guest had offered to take, and its device on the host refused them.
- **Fix:** the host lowers the MSS in each SYN for the proxy to its network's.
- **Test:** the case R7, and `only_an_mss_that_is_too_large_is_lowered_and_the_checksum_holds`.
