# Bundling the packets between machines

## The problem

No run of `corvale` at 250,000 connections a second has passed on [virtual machines whose network is a tunnel in user space](where-the-time-goes.md).
That tunnel's cost is for each packet, and its MTU is 60,000. A machine that loses half its cores cannot take the 20,000 to 30,000 datagrams a second that its 45 emulated hosts get.
Real hosts have a NIC each, and would get about 500 a second.

**The question for many machines:** does the full load hold once the machines' links carry a third as many packets, with the same work for Meshgate?
