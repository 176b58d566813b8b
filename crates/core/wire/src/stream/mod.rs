//! The streams that a relay serves: one to each agent, and one to each API server.
//!
//! A stream is a run of messages, each a little-endian `u32` length and a protobuf body. The
//! client speaks first, and its first message gives the [`Formats`](meshgate_model::Formats) that it
//! supports. A message of an unknown kind is ignored, unless it is marked as one to understand.

mod agent;
mod control;
mod devices;
mod id_set;
mod probe;
mod update;

use meshgate_schema::Message;

pub use agent::{
    Batch, FromAgent, OF_ANOTHER_CLOUD, Resume, ToAgent, WANT_LIFE, Want, Wanted, Warnings,
};
pub use control::{FromApi, HostLag, MAX_AGENTS_AHEAD, Progress, ToApi};
pub use devices::{Device, Devices, MAX_DEVICES, ProxyReport, Starts};
pub use id_set::IdSet;
pub use probe::{RelayCall, RelayProbe, ZoneTag};
pub use update::{Entries, Entry, EntryList, Update, UpdateKind, put_entry};

/// The longest message from a relay, which is all that its length can say. Only an agent that
/// takes no [parts](ToAgent::Part) is sent long ones.
pub const MAX_DOWN_BYTES: usize = u32::MAX as usize - PREFIX_BYTES;

/// The longest message to a relay.
pub const MAX_UP_BYTES: usize = 4 << 20;

/// The same for a gateway's hello, which takes about 20 bytes for each tenant that there has ever been.
pub const MAX_GATEWAY_HELLO_BYTES: usize = 128 << 20;

/// The bytes of a message's length.
pub const PREFIX_BYTES: usize = 4;

/// The peer sent something that cannot be read. The stream cannot be trusted after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed stream message: {0}")]
pub struct Malformed(#[from] pub meshgate_schema::Error);

/// Appends one message.
pub fn put_message<'a>(out: &mut Vec<u8>, message: &impl Message<'a>) {
    let start = out.len();
    out.extend([0; PREFIX_BYTES]);
    message.encode_to(out);
    let length = (out.len() - start - PREFIX_BYTES) as u32;
    out[start..start + PREFIX_BYTES].copy_from_slice(&length.to_le_bytes());
}

/// The first message of `bytes` and how many bytes it took, or `None` if it is still incomplete.
pub fn take_message<'a, T: Message<'a>>(
    bytes: &'a [u8],
    max_bytes: usize,
) -> Result<Option<(T, usize)>, Malformed> {
    let Some((prefix, rest)) = bytes.split_first_chunk::<PREFIX_BYTES>() else { return Ok(None) };
    let length = u32::from_le_bytes(*prefix) as usize;
    if length > max_bytes {
        return Err(Malformed(meshgate_schema::Error::Damaged));
    }
    let Some(body) = rest.get(..length) else { return Ok(None) };
    Ok(Some((T::decode(body)?, PREFIX_BYTES + length)))
}
