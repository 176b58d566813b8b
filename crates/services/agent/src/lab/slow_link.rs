//! A fault: datagrams to other agents leave late, in order, and none is lost.

use std::{
    net::{SocketAddr, UdpSocket},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

/// The delay moves evenly to a new random value in this time.
const STEP: Duration = Duration::from_millis(700);

/// When a datagram is due, where it goes, its bytes, the socket that sends it, and [`Line::waiting`].
type Held = (Instant, SocketAddr, Vec<u8>, Arc<UdpSocket>, Arc<()>);

#[derive(Default)]
pub struct SlowLink(Option<Box<Line>>);

struct Line {
    /// The least and the most delay. `None` once the fault is over.
    range_ms: Option<[u32; 2]>,
    /// When the present step began, and the delays at its two ends.
    step: (Instant, Duration, Duration),
    /// Each datagram that waits has a reference to it.
    waiting: Arc<()>,
    queue: mpsc::Sender<Held>,
}

impl SlowLink {
    pub fn is_on(&self) -> bool {
        self.0.is_some()
    }

    pub fn set(&mut self, range_ms: Option<[u32; 2]>) -> std::io::Result<()> {
        if let Some(line) = &mut self.0 {
            line.range_ms = range_ms;
            return Ok(());
        }
        let (queue, held) = mpsc::channel::<Held>();
        thread::Builder::new().name("slow-link".into()).spawn(move || {
            for (due, to, datagram, socket, _waiting) in held {
                thread::sleep(due.saturating_duration_since(Instant::now()));
                _ = socket.send_to(&datagram, to);
            }
        })?;
        let step = (Instant::now(), Duration::ZERO, Duration::ZERO);
        self.0 = Some(Box::new(Line { range_ms, step, waiting: Arc::default(), queue }));
        Ok(())
    }

    /// Returns whether it has taken the datagram.
    #[inline]
    pub fn hold(
        &mut self,
        to: SocketAddr,
        datagram: &[u8],
        socket: impl FnOnce() -> Arc<UdpSocket>,
    ) -> bool {
        self.0.take_if(|it| it.range_ms.is_none() && Arc::strong_count(&it.waiting) == 1);
        let Some(line) = &mut self.0 else { return false };
        let due = Instant::now() + line.delay();
        line.queue.send((due, to, datagram.to_vec(), socket(), line.waiting.clone())).is_ok()
    }
}

impl Line {
    fn delay(&mut self) -> Duration {
        let Some([least, most]) = self.range_ms else { return Duration::ZERO };
        let (began, from, to) = &mut self.step;
        if began.elapsed() >= STEP || to.is_zero() {
            let next = Duration::from_millis(rand::random_range(least..=most).into());
            (*began, *from, *to) = (Instant::now(), if to.is_zero() { next } else { *to }, next);
        }
        let done = began.elapsed().div_duration_f32(STEP).min(1.0);
        from.mul_f32(1.0 - done) + to.mul_f32(done)
    }
}
