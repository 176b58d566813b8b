# DA3: bills counted ARP and Ethernet's padding

- **Found by:** an outside check of row 300.
- **Showed as:** 100 ARP requests from a physical machine put 5,600 bytes on a VM's bill. 100 padded broadcasts of 29 bytes counted as 4,600.
- **Cause:** a copied frame counted with its whole length after the Ethernet header, whatever it held.
- **Fix:** only its IP packet counts.
- **Test:** `only_the_ip_bytes_of_a_copied_frame_are_counted`, and the cases DA3a and DA3b.
