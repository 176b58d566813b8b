# Formats that can grow

## The problem

Records and streams were postcard, which writes fields in order and names none. As a trial we added one optional
field to `Port`, and every stored port became "damaged". An agent took such a port for deleted. No release
could have run beside another. A new kind of object also compiled without a warning in five of the six places
that had to handle it.

## Options

Only the last was built; the others were weighed by reading what they need.

| option | why not |
|---|---|
| Keep postcard, with a frozen copy of each type for every release | The copies never go away, and an old reader still cannot read a new record. |
| `.proto` files and prost's generated types | The model uses ids, addresses and small vectors as types. Each would need a generated twin and two conversions, in two more files per resource. prost also drops the fields that it does not know. |
| CBOR or JSON with field names | Several times the size, for objects that go to 4,000 hosts. |
| **Derive the protobuf wire format on our own types** | About 1,000 lines to own, tests aside. |

The bytes are ordinary protobuf. One test compares them with prost's, and another has `protoc` read a record by
[the published schema](../docs/schema.proto), which is generated from the Rust types.

## The rules, and why

- **Fields were numbered by position,** until the review below. Explicit numbers would double the length of every struct. The danger,
  that someone inserts a field in the middle, is caught by the test that the schema only grows.
- **A number above 1000 must be understood.** The mark has to be visible to a reader that has never heard of the
  field, so it is part of the number, as in CoAP's critical options. A field at its zero value is not written,
  so nobody refuses anything until the feature is used.
- **Unknown fields are kept and written back.** I first planned to skip them. But during an upgrade an old API
  server edits ports that a new one made, and an old relay encodes objects again for new agents. Both would have
  lost data that was confirmed as saved.
- **An agent that cannot read an object stops that tenant.** "Unreadable means deleted" was safe only while every
  object allowed traffic. A rate limit or a deny rule ends that.
- **One number gates features,** as etcd's cluster version does. Each client tells its relay which formats it
  speaks, and API servers take the lowest that any relay reports. Only connected agents count: otherwise one
  dead host would block an upgrade for ever. The rule above covers that host when it returns.

A port whose project differs from its network's, or an id chosen by an importer, can now be added as a
must-understand field. No unused field was added for them.

## What it cost

At 4,000 hosts, timed alternately ([baseline](baseline.md#the-stricter-measure)), relays send **40% more bytes** per
change: 94,000 against 67,000. That comparison includes other changes made at the same time. CPU per connection
and time to effect did not move by more than the spread between runs. Starting and loading the fleet took 12.9
to 14.4 s against 11.7 to 12.5, in the rounds that were valid.

## The holes that a review found

We tried four changes that the rules allowed, and each broke something.

| what was tried | what happened | now |
|---|---|---|
| a new field of an enum type in `Rule` | Enums were silently required, so upgraded servers found the store damaged. No test noticed. | An enum's `#[default]` is its zero. The schema marks required fields, and its test refuses a new one. |
| a new field in `Common`, then an edit through an old server | The field was erased, since only some types kept unknown fields. | The derive does not compile a type that leaves that unsaid. |
| removing a field | Impossible with positions. `NatKind::Lost = 5` was also 4 on the wire. | Explicit numbers, and `reserved`. I had been wrong to save those lines. No byte changed. |
| rolling a host back | It dropped a tenant while `status` said "All is well". | Agents send their warnings through the relay. `status` and an admin's 409 name whoever holds an upgrade back. |

The review asked for two choices, `unknown` or `closed`. There are three. A batch or a progress report is read once and never written
back, so `closed` would freeze it and `unknown` would only cost it `Copy`. Such a type says `skip_unknown`, and a test refuses that
anywhere inside what is stored. Small stored values such as a binding or a route are `closed` for the sake of `Copy`. Their readers
*refuse* an unknown field, so nothing is ever erased, and they can still gain one that must be understood.

The fixtures of stream and state messages are generated from the schema, with every field and variant set. Written by hand, they would
have had to follow every change of a message, and would have missed the fields that nobody thought of. They show that a message is
still read, and the schema's test shows that it means the same. The backup and the config log come from a running cluster.

`crates/cli/tests/commands/newer_release.rs` plays a newer release by hand. `make upgrade` takes a loaded cluster from one real build
to another and back, a process at a time.
