//! The file of a TAP or a TUN.

use std::{
    fs::File,
    io::{self, ErrorKind, IoSlice, Write},
};

use meshgate_wire::offload::is_cut_finely;

use super::{Buffers, Medium, Reading};

pub struct Tap(pub File);

impl Medium for Tap {
    fn files(&self) -> Vec<&File> {
        vec![&self.0]
    }

    fn read(&self, into: &mut Buffers<'_>, reads: &mut usize) -> io::Result<Reading> {
        let (inbox, mut reading) = (&mut *into.inbox, Reading::default());
        while inbox.room() > reading.inexpressible as usize
            && !inbox.last().is_some_and(is_cut_finely)
        {
            *reads += 1;
            match inbox.read(&self.0) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(reading),
                Err(error) if error.kind() == ErrorKind::InvalidInput => reading.inexpressible += 1,
                result => result?,
            }
        }
        Ok(Reading { has_more: true, ..reading })
    }

    fn write(&self, parts: &[IoSlice<'_>]) -> io::Result<()> {
        (&self.0).write_vectored(parts).map(drop)
    }

    fn write_each(&self, frames: &[IoSlice<'_>]) -> usize {
        frames.iter().filter(|frame| (&self.0).write(frame).is_err()).count()
    }
}
