//! Counts what a stranger sends before it has become a request, and reads only a little of it at a time.
//!
//! HTTP/2 decodes all that it can read before it hands over the first request, and keeps a head that never ends.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Sleep, sleep},
};

use super::connections::Connection;

/// What a header field takes besides its text. On HTTP/2 it may be sent as one byte.
pub const FIELD_BYTES: usize = 192;
/// The buffers of HTTP/2.
const MIN_HTTP2_BYTES: usize = 32 << 10;
/// The same with the largest head that is not finished.
const MAX_HTTP2_BYTES: usize = 256 << 10;
/// The same for TLS or HTTP/1.
const MAX_OTHER_BYTES: usize = 64 << 10;
/// So much is read at one go.
const TURN_BYTES: usize = 2 << 10;
const PAUSE: Duration = Duration::from_millis(250);

pub struct Metered<S> {
    stream: S,
    connection: Arc<Connection>,
    /// The first bytes that were read, which name the protocol.
    start: [u8; 3],
    read: usize,
    counted: usize,
    /// How much it has read since it last let its requests be counted.
    turn: usize,
    pause: Option<Pin<Box<Sleep>>>,
}

impl<S> Metered<S> {
    pub fn new(stream: S, connection: Arc<Connection>) -> Self {
        Self { stream, connection, start: [0; 3], read: 0, counted: 0, turn: 0, pause: None }
    }

    fn is_http2(&self) -> bool {
        self.start == *b"PRI"
    }

    fn count(&mut self, bytes: &[u8]) {
        self.start.iter_mut().skip(self.read).zip(bytes).for_each(|(at, byte)| *at = *byte);
        self.read = (self.read + bytes.len()).min(MAX_OTHER_BYTES);
        let held = match self.is_http2() {
            true => (MIN_HTTP2_BYTES + self.read * FIELD_BYTES).min(MAX_HTTP2_BYTES),
            false => self.read,
        };
        self.connection.buffers(held - self.counted);
        self.counted = held;
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Metered<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.connection.is_strangers() {
            return Pin::new(&mut self.stream).poll_read(context, buffer);
        }
        if self.connection.is_closed() {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        while self.is_http2() && self.connection.is_held_back() {
            let pause = self.pause.get_or_insert_with(|| Box::pin(sleep(PAUSE)));
            ready!(pause.as_mut().poll(context));
            self.pause = None;
        }
        if self.turn >= TURN_BYTES {
            self.turn = 0;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        // The protocol must be known before it is set up, which takes memory too.
        let most = if self.read < self.start.len() { self.start.len() } else { TURN_BYTES };
        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(buffer.remaining().min(most)));
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut part))?;
        self.count(part.filled());
        let length = part.filled().len();
        self.turn += length;
        buffer.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Metered<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
