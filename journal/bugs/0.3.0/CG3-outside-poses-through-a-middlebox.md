# CG3: the outside poses as the tenant through a middlebox

- **Found by** an outside test of the late fixes.
- **Seen:** 20 of 20 forged IPv6 datagrams passed a rule for one of the tenant's subnets, and none without the route. So did IPv4 behind two middleboxes, which is new with Q3b's fix: nothing passed that way before.
- **Cause:** As read in the code, only the middlebox's own rules are asked whether they admit anybody. CF8's fix covers only a floating IP behind one middlebox.
- **Open,** and not attempted. The case CG3 is expected to fail.
