//! Lines on standard error, which nothing waits for.
//!
//! Standard error leads to a disk or a collector, and blocks when that does. So lines are queued, and a
//! thread writes them. It runs only while there are any, because thousands of agents share a machine.

use std::{
    io::{self, Write},
    mem,
    sync::{Condvar, Mutex, MutexGuard, PoisonError},
    thread,
    time::Duration,
};

/// Further lines are dropped, and counted in the log.
const MAX_QUEUED_BYTES: usize = 256 << 10;

const FLUSH_WAIT: Duration = Duration::from_secs(1);
const STACK_BYTES: usize = 128 << 10;

struct Queue {
    text: Vec<u8>,
    dropped: u64,
    has_writer: bool,
}

static QUEUE: Mutex<Queue> = Mutex::new(Queue { text: Vec::new(), dropped: 0, has_writer: false });
static WRITER_ENDED: Condvar = Condvar::new();

fn queue() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Gives the queued lines a moment to be written, before the process exits.
pub fn flush() {
    drop(WRITER_ENDED.wait_timeout_while(queue(), FLUSH_WAIT, |queue| queue.has_writer));
}

/// Takes whole lines, and never blocks.
#[derive(Debug)]
pub struct Lines;

impl Write for Lines {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = queue();
        if queue.text.len() < MAX_QUEUED_BYTES {
            queue.text.extend(line);
        } else {
            queue.dropped += 1;
        }
        if !queue.has_writer {
            let builder = thread::Builder::new().name("log".into()).stack_size(STACK_BYTES);
            queue.has_writer = builder.spawn(write_queued).is_ok();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_queued() {
    loop {
        let mut queue = queue();
        if queue.text.is_empty() {
            queue.has_writer = false;
            return WRITER_ENDED.notify_all();
        }
        let (text, dropped) = (mem::take(&mut queue.text), mem::take(&mut queue.dropped));
        drop(queue);
        // There is nowhere left to report a failure to.
        let _ = io::stderr().write_all(&text);
        if dropped > 0 {
            tracing::warn!(dropped, "standard error was blocked, and log lines were dropped");
        }
    }
}
