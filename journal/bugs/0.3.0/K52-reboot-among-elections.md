# K52. A rebooted agent had applied nothing after 3 s (open)

- **Found by:** the simulator, in seed 6901787.
- **Cause:** a relay was dead, and five elections left the store a leader for 0.28 s of 3.07, while 40% of packets were lost.
- **Proof:** that of [K44](K44-rebooted-agent-waits.md): neither the store nor every relay could answer. The wait ends with the faults.
- **Test:** the case K44. That seed now plays another history.
