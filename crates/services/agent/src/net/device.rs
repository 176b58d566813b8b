//! A TAP or TUN, whose kernel leaves checksums and segmentation to the agent.

use std::{
    fs::File,
    io::{self, ErrorKind, Read, Write},
};

use meshgate_wire::offload::{Framing, MAX_DEVICE_BYTES, expand};

use super::Losses;

/// How much one turn reads from one device. With segmentation offload, one read may be fifty packets.
const MAX_READS: usize = 32;
const MAX_BYTES: usize = 256 << 10;

/// Buffers for reading devices, made on first use.
#[derive(Default)]
pub struct DeviceReader {
    buffer: Vec<u8>,
    segment: Vec<u8>,
    /// Reads whose offload request was impossible.
    pub malformed: u64,
}

impl DeviceReader {
    /// Gives `each` one batch of ordinary packets, and returns whether more may be waiting.
    /// An error means that the device is gone.
    pub fn read(
        &mut self,
        mut device: &File,
        framing: Framing,
        mut each: impl FnMut(&mut [u8]),
    ) -> io::Result<bool> {
        self.buffer.resize(MAX_DEVICE_BYTES, 0);
        let mut total = 0;
        for _ in 0..MAX_READS {
            let length = match device.read(&mut self.buffer) {
                Ok(length) => length.min(self.buffer.len()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                // An offload that the virtio header cannot express. The kernel has dropped that packet.
                Err(error) if error.kind() == ErrorKind::InvalidInput => 0,
                Err(error) => return Err(error),
            };
            if expand(&mut self.buffer[..length], framing, &mut self.segment, &mut each).is_err() {
                self.malformed += 1;
            }
            total += length;
            if total >= MAX_BYTES {
                break;
            }
        }
        Ok(true)
    }
}

/// Hands a device one packet, which is lost if the device is down or full.
pub fn write(mut file: &File, bytes: &[u8], losses: &mut Losses) {
    if file.write(bytes).is_err() {
        losses.send_failed += 1;
    }
}
