# Two faults of `make smoke`

Both failed one run of CI, and neither was the product's.

**A router's address was never noted.** `forwarded_ports` was called a wrong answer: a guest was seen under an address that was not its own. The episode makes a router halfway through, and the checker noted routers' addresses only at the start and the end.
A brief run is cut off after 12 s and skips the end. So the verdict came whenever the cut fell between that guest's first packet and the end, a window of about a second. With the cut moved into it, the old checker failed and the new one passed.
All four episodes that add such a router now note its address at once.

**A flood that was too slow to meet its limit.** `floods` had four callers that each wait for their answer, against a limit of 40 writes a second. That needs answers within 75 ms, and two runs beside compilers were incomplete.
A call took 2.6 ms on 8 free cores, 18 ms on two and 362 ms on one, where the episode was incomplete again. It now has 16 callers, and checks the same facts. On one core those met a limit too, though as 503 and not 429.
