# A simulated member refused a SYN for a socket from before its boot

- **Found by:** a sweep of 6,300 seeds. The seed 7000838510008 lost the first try of a connection to a load balancer.
- **Seen:** the member's host delivered the SYN, from the VIP's port 13990. The simulated guest did not take it.
- **Cause:** the check, and not the product. A guest accepts no SYN on a tuple on which it has a connection, and this one had had that tuple at 4.3 s. But it had booted on another host at 7.0 s, and so had lost every socket.
  That host's agent then restarted, began its ports at a new random place, and came to the same one at 19.0 s.
- **Fix:** only a connection from after the guest's last stop holds its tuple.
- **Test:** none. The seed plays differently since the version floor, and was not replayed with the fix on the older code.
