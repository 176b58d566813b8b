# A guest reached its rebooted host's kernel

- **Found by** a reading of the guide to containers (KN14), and played by an outside test of the reviewers' leads.
- **Seen:** libvirt started a guest before the host's container. A socket on the host's underlay address got over 160 of its datagrams in 4 s.
- **Cause:** only the role's start loaded `taps.nft`. The systemd unit comes before libvirt, and a container does not.
- **Fix:** libvirt's hook loads those rules at `prepare`, which comes before every start of a guest and before its devices exist.
- **Test:** the case `guest_starts_before_the_host`.
- **Cost:** one run of `nft` for each start. It must be installed where libvirt runs. If it is not, the hook says so in libvirt's log and the guest starts, because the hook never fails.
- **Rejected:** a tc filter from the hook. Libvirt calls `started` once the guest runs already, and the hook cannot tell a device that is still Neutron's, which that filter would cut off.
