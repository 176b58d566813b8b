//! A VM's frames, kept for an operator who keeps asking for them.

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

use meshgate_model::ObjectRef;
use meshgate_wire::admin::{Capture, CapturedFrame};

/// A capture ends this long after the last query for it.
const LIFETIME: Duration = Duration::from_secs(5);
const MAX_CAPTURES: usize = 8;
const MAX_FRAME_BYTES: usize = 9216;

/// As hex, this much still fits in one message to a relay.
const MAX_KEPT_BYTES: usize = 512 << 10;
const MAX_KEPT_FRAMES: usize = 4096;

#[derive(Default)]
pub struct Captures(Vec<Recorder>);

struct Recorder {
    port: ObjectRef,
    until: Duration,
    /// The newest frames, so that a repeated query, or a second operator, gets them too.
    frames: VecDeque<CapturedFrame>,
    bytes: usize,
    /// The number of the next frame. They start at one.
    next: u64,
}

impl Captures {
    /// Costs one comparison while nobody is capturing.
    pub fn offer(&mut self, port: ObjectRef, frame: &[u8], now: Duration) {
        if !self.0.is_empty() {
            self.0.retain(|recorder| now < recorder.until);
            if let Some(recorder) = self.0.iter_mut().find(|recorder| recorder.port == port) {
                recorder.record(frame);
            }
        }
    }

    pub fn has(&self, port: ObjectRef) -> bool {
        self.0.iter().any(|recorder| recorder.port == port)
    }

    /// The frames numbered `from` or later; none for zero, which starts a capture.
    pub fn collect(&mut self, port: ObjectRef, from: u64, now: Duration) -> Capture {
        let running = self.0.iter().position(|recorder| recorder.port == port);
        let mut recorder = running.map(|index| self.0.remove(index)).unwrap_or_else(|| Recorder {
            port,
            until: now,
            frames: VecDeque::new(),
            bytes: 0,
            next: from.clamp(1, u64::MAX / 2),
        });
        recorder.until = now + LIFETIME;
        let capture = recorder.since(if from == 0 { recorder.next } else { from });
        self.0.insert(0, recorder);
        self.0.truncate(MAX_CAPTURES);
        capture
    }
}

impl Recorder {
    fn record(&mut self, frame: &[u8]) {
        let unix_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let bytes = frame[..frame.len().min(MAX_FRAME_BYTES)].to_vec();
        self.bytes += bytes.len();
        self.next += 1;
        self.frames.push_back(CapturedFrame { unix_us, length: frame.len(), bytes });
        while self.bytes > MAX_KEPT_BYTES || self.frames.len() > MAX_KEPT_FRAMES {
            self.bytes -= self.frames.pop_front().map_or(0, |frame| frame.bytes.len());
        }
    }

    fn since(&self, from: u64) -> Capture {
        let oldest = self.next - self.frames.len() as u64;
        Capture {
            frames: self
                .frames
                .iter()
                .skip(from.saturating_sub(oldest) as usize)
                .cloned()
                .collect(),
            next: self.next,
            missed: oldest.saturating_sub(from),
        }
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::Id;

    use super::*;

    #[test]
    fn only_the_asked_port_is_kept_within_bounds_and_until_the_asker_leaves() {
        let (port, other) = (ObjectRef::default(), ObjectRef { id: Id(1), ..Default::default() });
        let (mut captures, now) = (Captures::default(), Duration::ZERO);
        let from = captures.collect(port, 0, now).next;
        captures.offer(other, b"other", now);
        (0..MAX_KEPT_FRAMES + 3).for_each(|_| captures.offer(port, b"own", now));
        let capture = captures.collect(port, from, now);
        assert_eq!((capture.frames.len(), capture.missed), (MAX_KEPT_FRAMES, 3));
        assert!(capture.frames.iter().all(|frame| frame.bytes == b"own"));
        assert_eq!(captures.collect(port, capture.next, now).frames, []);
        captures.offer(port, b"late", LIFETIME);
        assert!(captures.0.is_empty());
    }
}
