//! The meaning of each Networking v2.0 request, with no I/O.
