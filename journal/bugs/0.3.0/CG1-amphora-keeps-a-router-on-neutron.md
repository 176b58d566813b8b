# CG1: an amphora kept its router Neutron's for good

- **Found by** an outside test of the late fixes.
- **Seen:** After the whole switch-over, other VMs could not reach a balancer's floating IP, and the outside could forge it.
- **Cause:** [R1's fix](R1-gaps-in-moving-in.md) counted an amphora as a running VM, and waited for it to become active here.
- **Fix:** That fix is taken back.
- **Test:** the case CG1.
