# A VM that was its own next hop kept getting answers

- **Found by** the simulator's seed 10000013000037, before 932d5909.
- **Seen:** A static route led a VM's call back to itself. The answer still passed 4 s after that route had gone.
- **Cause:** A flow whose peer owns the VM's source address was taken for a filter's, which needs no route. Here the peer was the VM.
- **Fix:** A port is never its own filter.
- **Test:** `a_vm_that_was_its_own_next_hop_gets_no_answer_after_that_route_is_gone`, which fails without the fix. A first version passed without it, because the call's second flow was cut first.
