# A7: one member fills the store with Nova's events

**How it showed.** A member had 285,000 saved events after 60 s, and a bystander's writes got 503.

**Cause.** Events were saved unchecked. The sweep deleted 1,000 a second, and none if one had been rewritten.

**Fix.** None is saved beyond the limit, except in place of an earlier one, and they count towards the project's share
of the store. Expired events are swept apart from those over the limit. Also, events now follow from each write and not
from its batch: setting `device_id` and deleting the port in one batch saved none.

**Test.** `a_tenant_cannot_save_more_events_than_its_limit`,
`a_port_that_gets_its_server_and_is_deleted_in_one_batch_saves_its_event`.

**Cost.** None.
