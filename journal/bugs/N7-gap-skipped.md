# N7: a jump of the wall clock let a gateway skip its gap

**How it showed.** A gateway rebooted after its clock had jumped ahead, and a host then lost its table. A UDP socket got a second
public port.

**Cause.** The gateway took the age of `last.boot` for its time down, and shortened the 191 s by that.

**Fix.** It no longer shortens them. Only the monotonic clock counts.

**Test.** The scenario `all_forget_after_a_clock_jump` fails on 0.1.0. Its first version passed there, since its gateways had been up for seconds.

**Cost.** A gateway that was really down for long has a gap for the full 191 s.
