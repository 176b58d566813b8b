# Where the main job's time goes on many machines

## The question

At 250,000 new connections a second, what does a change wait for, and how far is each kind from its limit? And do the changes that follow from that answer
make `corvale` pass there? One machine cannot tell. [Its cores are full](full-cores.md) at under half of that load, its round trips cost nothing, and none of its parts stalls alone.

The smallest cluster that carries the load has about 90 virtual machines of 4 cores, because each passes about 50,000 packets a second.
