# CB7. A second import refused what a first would take

- **Found by** an outside test with random histories.
- **Seen:** a project was held back for good, after its subnet pool had lost a prefix, or after a VM's port had become a VIP's.
- **Cause:** an import updates by PUT. That lets a pool only grow, and keeps the `device_id` that the import leaves out for a VIP's port.
- **Fix:** an import shrinks a pool unless a subnet that it does not bring is in the way. It clears what it leaves out of a port that is no VIP's yet.
- **Test:** the cases CB7a and CB7b.
