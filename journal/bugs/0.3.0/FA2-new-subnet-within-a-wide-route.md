# FA2. A new subnet within a wide route stopped answers

- **Found by** an outside test of [DD4d's fix](DD4-answers-behind-a-wide-pair.md) (de8d351f), which had caused it.
- **Seen:** a route led 10.0.0.0/8 to a VM whose host heard no relay. The router got 10.5.0.0/24, and 10.96.0.10 got 0 of 20 answers.
- **Cause:** the gateway did not ask whether the subnet holds an address that the port may have.
- **Fix:** it does. If the subnet comes after its interface in one update, it still assumes so.
- **Test:** the case FA2.
