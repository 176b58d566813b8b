//! The thread that runs one shard, with its clock, its socket and its queue of commands.

use std::{
    io, mem,
    os::fd::{AsFd, OwnedFd},
    sync::Arc,
    time::{Duration, Instant},
};

use meshgate_workload::HostIx;
use parking_lot::Mutex;
use rustix::{
    event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll},
    time::{ClockId, clock_gettime},
};

use super::{Post, Progress, busyness::Busyness, transport::Transport};
use crate::{
    Notice, Stats,
    call::{MILLISECOND, SECOND, Span, Time},
    shard::Shard,
};

/// Timers fire on this grid, so that many share one wake-up.
const TICK: Time = 500;
const PROGRESS_EVERY: Time = 100 * MILLISECOND;
const ATTACH_ROUND: Duration = Duration::from_millis(20);
const ATTACH_TIMEOUT: Duration = Duration::from_secs(30);
/// How many batches are read before a notice is obeyed. A host's frames that were sent before a
/// deletion was acknowledged must reach the VM before it stops.
const BATCHES_BEFORE_MAIL: usize = 256;

pub(super) enum Command {
    Begin(Instant),
    Notices(Arc<[Notice]>),
    Finish,
}

pub(super) struct Mailbox {
    commands: Mutex<Vec<Command>>,
    doorbell: OwnedFd,
    pub progress: Mutex<Progress>,
}

impl Mailbox {
    pub fn new() -> io::Result<Self> {
        let doorbell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self { commands: Mutex::default(), doorbell, progress: Mutex::default() })
    }

    pub fn post(&self, command: Command) {
        let mut commands = self.commands.lock();
        if matches!(&command, Command::Notices(all) if all.iter().any(|it| matches!(it, Notice::Change { .. })))
        {
            self.progress.lock().idle = false;
        }
        commands.push(command);
        if commands.len() == 1 {
            drop(commands);
            // It fails only if the eventfd's counter would overflow.
            _ = rustix::io::write(&self.doorbell, &1u64.to_ne_bytes());
        }
    }

    fn take(&self) -> Vec<Command> {
        mem::take(&mut self.commands.lock())
    }

    fn publish(&self, mut progress: Progress) {
        let commands = self.commands.lock();
        progress.idle &= commands.is_empty();
        *self.progress.lock() = progress;
    }
}

pub(super) struct ShardThread {
    pub shard: Shard,
    pub transport: Transport,
    pub mailbox: Arc<Mailbox>,
    pub post: Post,
    /// When the thread's CPU time counts.
    pub measured: Span,
    pub busyness: Busyness,
}

impl ShardThread {
    /// Fails with a host that does not answer.
    pub fn attach(&mut self) -> Result<(), HostIx> {
        let deadline = Instant::now() + ATTACH_TIMEOUT;
        while let Some(host) = self.shard.unattached() {
            if Instant::now() > deadline {
                return Err(host);
            }
            self.shard.repeat_attaches();
            self.transport.send(&mut self.shard.out);
            std::thread::sleep(ATTACH_ROUND);
            while self.transport.receive(|agent, bytes| self.shard.receive(agent, bytes, 0)) {}
        }
        Ok(())
    }

    pub fn run(mut self) -> Stats {
        let mut early = Vec::new();
        let origin = loop {
            early.extend(self.mailbox.take());
            match early.iter().find(|command| !matches!(command, Command::Notices(_))) {
                Some(&Command::Begin(origin)) => break origin,
                Some(_) => return Stats::default(),
                None => self.sleep(SECOND, false),
            }
        };
        self.shard.begin(since(origin));
        let cpu = self.play(origin, early);
        let mut stats = self.shard.finish();
        (stats.work.cpu_us, stats.work.socket_drops) = (cpu, self.transport.socket.drops());
        stats.work.busiest_thread_cpu_us = cpu;
        stats.work.ring_drops = self.transport.rings.drops;
        stats
    }

    /// Returns the CPU time that was measured.
    fn play(&mut self, origin: Instant, mut mail: Vec<Command>) -> u64 {
        let (mut published, mut cpu) = (Time::MIN, [None; 2]);
        loop {
            let batches = if mail.is_empty() { 4 } else { BATCHES_BEFORE_MAIL };
            let is_drained = (0..batches).any(|_| !self.receive(origin));
            let now = since(origin);
            for command in mail {
                match command {
                    Command::Notices(all) => all.iter().for_each(|it| self.shard.notify(it, now)),
                    Command::Begin(_) => {}
                    Command::Finish => {
                        let [from, until] = cpu.map(|at| at.unwrap_or_else(thread_cpu_us));
                        return until - from;
                    }
                }
            }
            self.shard.advance(now);
            self.transport.send(&mut self.shard.out);
            self.shard
                .post
                .drain(..)
                .for_each(|(generator, notice)| (self.post)(generator, notice));
            for (edge, cpu) in [self.measured.from, self.measured.until].into_iter().zip(&mut cpu) {
                if now >= edge {
                    cpu.get_or_insert_with(thread_cpu_us);
                }
            }
            if now >= published + PROGRESS_EVERY {
                self.mailbox.publish(self.shard.progress());
                published = now;
            }
            let due = self.shard.next_due();
            if is_drained && due > now {
                let is_busy = self.busyness.expects_frames(now, TICK);
                let until = if is_busy { now } else { due };
                self.sleep((until.div_euclid(TICK) + 1) * TICK - since(origin), !is_busy);
            }
            mail = self.mailbox.take();
        }
    }

    fn receive(&mut self, origin: Instant) -> bool {
        self.transport.receive(|agent, bytes| {
            // The thread may stall at any point, so only a time that is read now is not too early.
            let now = since(origin);
            self.busyness.count_frame(now);
            self.shard.receive(agent, bytes, now);
        })
    }

    /// Waits until the time is up or a command comes, or if `for_frames`, until a datagram comes.
    fn sleep(&self, micros: Time, for_frames: bool) {
        let (doorbell, Transport { socket, rings }) = (&self.mailbox.doorbell, &self.transport);
        let mut watched = [doorbell.as_fd(), socket.as_fd(), rings.board.as_fd()]
            .map(|file| PollFd::from_borrowed_fd(file, PollFlags::IN));
        let micros = micros.max(0);
        let timeout = Timespec { tv_sec: micros / SECOND, tv_nsec: micros % SECOND * 1000 };
        // An interrupted wait only makes the loop turn early.
        if for_frames {
            rings.board.wait(|| {
                _ = poll(&mut watched, Some(&timeout));
                !watched[2].revents().is_empty()
            });
        } else {
            _ = poll(&mut watched[..1], Some(&timeout));
        }
        if !watched[0].revents().is_empty() {
            _ = rustix::io::read(doorbell, &mut [0; 8]);
        }
    }
}

fn since(origin: Instant) -> Time {
    let now = Instant::now();
    (now - origin).as_micros() as Time - (origin - now).as_micros() as Time
}

fn thread_cpu_us() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    (time.tv_sec * SECOND + time.tv_nsec / 1000) as u64
}
