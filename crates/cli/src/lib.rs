//! The meshgate command.
