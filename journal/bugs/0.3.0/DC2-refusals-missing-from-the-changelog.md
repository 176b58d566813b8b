# DC2. The changelog lacked some new refusals

- **Found by** an outside test of the upgrade.
- **Seen:** 0.3.0 took a port with a QoS policy as a router's interface, and an isolated port as a VIP. Both are refused now, and the changelog said neither.
- **Cause:** those checks moved into the pass of the invariants, where they reach further requests than their fixes named.
- **Fix:** the changelog has them. A comparison of every new refusal in `neutron` found no other. Both stay, since neither setting was enforced.
- **Test:** the cases DC2a and DC2b.
