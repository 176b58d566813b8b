# CG4: R1's fix missed two kinds of router

- **Found by** an outside test of the late fixes.
- **Seen:** halfway through a switch-over, a switched VM and one on Neutron still did not reach each other's floating IPs. So it was if the one on Neutron used a trunk's subport, and after `import --undo` of its project.
- **Cause:** [that fix](R1-gaps-in-moving-in.md) went by a mark on each imported router behind which Neutron ran a VM. A subport did not count as one, and a project that is undone has no router to mark.
- **Fix:** none of its own. That fix is taken back, so these are two instances of R1, which is open.
- **Test:** the case R1. The scripts for these two were not kept, since R1 now breaks their controls too.
