# R11: a gateway's hello could exceed what a relay reads

**How it showed.** Found by reading: at about 150,000 tenants, no relay would have served a gateway that reconnects.

**Cause.** A hello lists every tenant, and no message to a relay could exceed 4 MiB.

**Fix.** The hello of an enrolled gateway may have 128 MiB, which is over five million tenants. Listing only some would
not do, because a gateway must be told of each that is gone.

**Test.** `only_a_gateways_hello_may_list_half_a_million_tenants`.

**Cost.** A gateway can make a relay hold that much for each stream.
