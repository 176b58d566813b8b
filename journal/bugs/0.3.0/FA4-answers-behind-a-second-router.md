# FA4. Answers outlive an outer router's route (open)

- **Found by** an outside test of [DD4d's fix](DD4-answers-behind-a-wide-pair.md). It is older than that.
- **Seen:** a VM behind a second router, on a host without relays, still got TCP's data for a pair's address after the outer route's deletion, and datagrams after a new subnet there.
- **Cause:** a gateway notes such a loss for the VM that is the route's next hop. Here that is a router.
- **Open,** and not attempted. It would have to follow the inner router's routes within that prefix. The cases FA4a and FA4b are expected to fail.
