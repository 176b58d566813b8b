//! Writing to devices.
//!
//! A write runs the whole receive path of a guest that is a namespace, which is half of a busy
//! agent's time. So a large batch goes to a second thread, while the first carries on. A small
//! one is written at once, because waking that thread would cost more than it saves.

use std::{
    fs::File,
    sync::{
        Arc,
        mpsc::{self, Receiver, Sender},
    },
    thread,
};

use meshgate_wire::offload::{Coalescer, Framing};

use crate::net::{Losses, device::write};

/// A batch with fewer writes than this is not worth waking the second thread for.
const MIN_HANDED_WRITES: usize = 4;

/// One with this many is handed over at once. So a tenant that floods its own guests waits for the
/// second thread in its own turn, and others' frames are never behind more than a millisecond of writes.
const MAX_WRITES: usize = 32;

/// With this many batches unwritten, the first thread waits, and the socket's queue takes the rest.
const MAX_HANDED_BATCHES: usize = 8;

pub(super) struct Writer {
    coalescer: Coalescer,
    /// The device that the coalescer's packet is for.
    device: Option<Arc<File>>,
    batch: Batch,
    spares: Vec<Batch>,
    /// Batches that the second thread has not given back yet.
    handed: usize,
    to_thread: Sender<Batch>,
    from_thread: Receiver<Batch>,
    pub losses: Losses,
}

#[derive(Default)]
struct Batch {
    bytes: Vec<u8>,
    /// Each with where its bytes end.
    writes: Vec<(Arc<File>, usize)>,
    losses: Losses,
}

impl Writer {
    pub fn start() -> std::io::Result<Self> {
        let (to_thread, batches) = mpsc::channel::<Batch>();
        let (written, from_thread) = mpsc::channel();
        thread::Builder::new().name("device-writer".into()).spawn(move || {
            for mut batch in batches {
                batch.write();
                let _ = written.send(batch);
            }
        })?;
        let coalescer = Coalescer::new(Framing::Ethernet);
        Ok(Self {
            coalescer,
            device: None,
            batch: Batch::default(),
            spares: Vec::new(),
            handed: 0,
            to_thread,
            from_thread,
            losses: Losses::default(),
        })
    }

    /// Queues a frame until the next [`flush`](Self::flush).
    pub fn push(&mut self, device: &Arc<File>, frame: &[u8]) {
        if !self.device.as_ref().is_some_and(|current| Arc::ptr_eq(current, device)) {
            self.end_run();
            self.device = Some(Arc::clone(device));
        }
        self.coalescer.push(frame, |bytes| self.batch.push(device, bytes));
        if self.batch.writes.len() >= MAX_WRITES {
            self.flush();
        }
    }

    pub fn flush(&mut self) {
        self.end_run();
        if self.batch.writes.is_empty() {
            return;
        }
        self.collect();
        // While the second thread has unwritten batches, later ones must follow to stay in order.
        if self.handed == 0 && self.batch.writes.len() < MIN_HANDED_WRITES {
            self.batch.write();
            self.losses.send_failed += std::mem::take(&mut self.batch.losses).send_failed;
        } else {
            let batch = std::mem::replace(&mut self.batch, self.spares.pop().unwrap_or_default());
            self.handed += usize::from(self.to_thread.send(batch).is_ok());
        }
    }

    fn end_run(&mut self) {
        if let Some(device) = self.device.take() {
            self.coalescer.flush(|bytes| self.batch.push(&device, bytes));
        }
    }

    /// Takes back the batches that the thread has written.
    fn collect(&mut self) {
        while let Some(mut batch) = match self.handed {
            MAX_HANDED_BATCHES.. => self.from_thread.recv().ok(),
            _ => self.from_thread.try_recv().ok(),
        } {
            self.handed -= 1;
            self.losses.send_failed += std::mem::take(&mut batch.losses).send_failed;
            self.spares.push(batch);
        }
    }
}

impl Batch {
    fn push(&mut self, device: &Arc<File>, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
        self.writes.push((Arc::clone(device), self.bytes.len()));
    }

    fn write(&mut self) {
        let mut start = 0;
        for (device, end) in self.writes.drain(..) {
            write(&device, &self.bytes[start..end], &mut self.losses);
            start = end;
        }
        self.bytes.clear();
    }
}
