# An imported port's device had no filter for a moment

- **Found by** a search for unsteady tests. `a_device_that_is_in_no_bridge_from_the_start_settles_as_switched_once_its_guest_runs` failed in 17 of 225 runs.
- **Seen:** a switch-over was saved a minute late. By reading, the guest's frames could also reach the host's kernel for that moment, unless `taps.nft` was loaded.
- **Cause:** a device began with an `ingress` qdisc. An egress filter needs `clsact`, so the switch-over deleted the first with its filter, and made the second. That ran on another thread than the review, which found no filter and began to wait again.
- **Fix:** an imported port's device has `clsact` from the start, and only its egress filter comes and goes. The thread that judges the device sets its filters too, so no review comes between a verdict and its filters.
  A device that Neutron's switch takes loses the whole qdisc.
- **Tests:** that one, unchanged, and `no_change_of_an_imported_devices_guard_takes_its_ingress_filter_away`.
- **Cost:** after `import --undo` a device keeps `clsact`. The guide's `tc qdisc delete ... parent ffff:fff1` removes either kind. A device that an earlier release has attached, and that has yet to be switched, still changes its kind once.
