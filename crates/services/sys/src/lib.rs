//! The system calls that need unsafe code, behind safe types.
