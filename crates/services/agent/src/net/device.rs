//! A TAP or TUN, whose kernel leaves checksums and segmentation to the agent.

use std::{
    fs::File,
    io::{self, ErrorKind, Read, Write},
    os::unix::fs::FileTypeExt,
    sync::Arc,
    time::Duration,
};

use meshgate_sys::udp::{Inbox, Received};
use meshgate_wire::offload::{Framing, MAX_DEVICE_BYTES, expand};

use super::Losses;

/// A batch ends with the read that reaches either. With segmentation offload, one read is many packets.
const MAX_PACKETS: usize = 64;
const MAX_BYTES: usize = 256 << 10;

/// An open device.
#[derive(Clone)]
pub struct Device {
    pub file: Arc<File>,
    framing: Framing,
    /// It is a packet socket on the device, and so has timestamps.
    is_socket: bool,
}

impl Device {
    pub fn new(file: File, framing: Framing) -> Self {
        let is_socket = file.metadata().is_ok_and(|it| it.file_type().is_socket());
        Self { file: Arc::new(file), framing, is_socket }
    }
}

/// Buffers for reading devices, made on first use.
#[derive(Default)]
pub struct DeviceReader {
    buffer: Vec<u8>,
    segment: Vec<u8>,
    /// Reads whose offload request was impossible.
    pub malformed: u64,
}

impl DeviceReader {
    /// Gives `each` one batch of ordinary packets, with how long they have waited if that is known, and
    /// returns whether more may be waiting. An error means that the device is gone.
    pub fn read(
        &mut self,
        device: &Device,
        inbox: &mut Inbox,
        mut each: impl FnMut(&mut [u8], Option<Duration>),
    ) -> io::Result<bool> {
        let Self { buffer, segment, malformed } = self;
        let (mut packets, mut total) = (0, 0);
        while packets < MAX_PACKETS && total < MAX_BYTES {
            let mut take = |read: &mut [u8], waited| {
                total += read.len();
                let mut segments = 0;
                let each = |packet: &mut [u8]| {
                    segments += 1;
                    each(packet, waited);
                };
                *malformed += u64::from(expand(read, device.framing, segment, each).is_err());
                packets += segments.max(1);
            };
            let result = if device.is_socket {
                let each = |Received { bytes, waited, .. }: Received| take(bytes, Some(waited));
                inbox.try_receive(&device.file, each).map(drop)
            } else {
                buffer.resize(MAX_DEVICE_BYTES, 0);
                let read = (&*device.file).read(buffer);
                read.map(|length| take(&mut buffer[..length.min(MAX_DEVICE_BYTES)], None))
            };
            match result {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                // An offload that the virtio header cannot express. The kernel has dropped that packet.
                Err(error) if error.kind() == ErrorKind::InvalidInput => take(&mut [], None),
                result => result?,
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
