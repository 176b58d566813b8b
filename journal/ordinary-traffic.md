# What guests do on Linux or Neutron

We played cases after other systems' public bug reports, which are now `OL1` to `OL11` in `tests/cases`. [Lost connections](lost-connections.md) have their own entry.

## One public address for each VM

On a router with 70 VMs, 488 of one VM's 1,000 connections came from another address than its first. New VMs filled each address to the brim, so growth went elsewhere, and the host took all its ranges in turn.

| option | against |
|---|---|
| One address towards each server | A table for each VM, which must follow it through moves. SIP's media goes to another server than its calls. |
| Never a second address | A VM that needs more ports than its address has left would lose connections that work today. |
| **Keep room on each address, and take a second only in place of a drop** | An address holds 88 VMs in place of 100. 250 VMs take 4 addresses in place of 3. |

Our first version stayed on the first address while any port was free there. Two tests then failed: UDP sockets shared ports, and a new socket got one to which a server still sent.
Both are worse than a second address, so those ports count as taken.

## Reserved ports

An NFS server refuses a client whose port is over 1023. Gateways deliver by port ranges, so a low port must belong to one VM.
A block of 64 would serve 8 VMs of an address, and a share for every VM would be 5 ports that few ever use. So a VM asks for 8 at its first such call.
Ports under 512 are left out. NTP and IKE call from those in nearly every guest and need none, and firewalls on the way block many of them.

## GRE and ESP through source NAT: not done

An answer has only the server's address and the shared public one. Linux remembers the one VM that has called that server. Here any gateway takes any packet, and keeps no state that it needs. We worked through three ways, and built none:

| way | why it fails |
|---|---|
| Find the VM by a number in the packet | Plain GRE has none. An ESP answer has an index that the server's peer chose inside encrypted IKE. |
| Send each answer to every VM of the address, and let the host with the flow take it | It costs up to 350 copies, and two VMs that call one server would get each other's packets. |
| Let the store grant a VM "this protocol to this server" | Each new peer waits for the store, and needs a quarantine and a new kind of claim at every gateway. It works, but for one VM a server, which a floating IP does better. |

So the manual lists the difference, and the import names the ports whose rules show such a protocol.

## Direct server return

A flow was pinned to one peer port, so a server's answer in the director's name was dropped. Dropping the pin altogether would let a port of another project, or an address's next owner, speak in an old flow.
So the pin stays for calls, and an answer may come from another port of the same project while the address still leads to the director.
For a client on the outside, the server's host hands the answer to the director's, which has the translation. Middleboxes already had that path.
The model of Neutron in `differential.rs` had the pin too, which Neutron has not, and now knows an answer by its addresses.

## Offloads and MTU

- **Jumbo frames.** The gateway's TUN device could follow the largest network's MTU. But a VM's host already refuses what is too long, from the right address and with the right size. So the device simply takes all that the tunnel can carry.
- **ECN.** The outer header is not authenticated, so a mark is put into the frame after decryption, where bursts are joined. A mark on a packet that does not allow one is ignored, where RFC 6040 would drop it: the sender never asks for that.
- **BIG TCP.** Lowering the limit of the host's end of a veth does nothing, since the guest's end decides. So a read has room for 512 KiB, and is cut into reads of 64 KiB at the cost of two copies.

## A flavor's bandwidth limits: reported, not honoured

We meant to apply them in the hook. But for a port of the type `tap`, Nova leaves the limits out of the NIC's description, and older Novas note only the flavor's name.
libvirt's own limit would not serve either: it polices a guest's packets at a place in the kernel that comes after the agent has read them.
So the hook reports what it can see, and the guide has the operator replace the limits by QoS policies. No real Nova was run for this. The form of newer Novas' notes is from memory.
