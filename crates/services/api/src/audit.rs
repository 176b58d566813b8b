//! The audit log: who wrote what, who questioned or captured at which host, and who was turned away.
//!
//! It is one JSON object on each line. A thread of its own writes it, so a slow disk delays no request.

use std::{
    fs::{File, Metadata},
    io::{self, BufWriter, Write},
    net::IpAddr,
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    time::{Duration, Instant},
};

use anyhow::Context;
use axum::http::request::Parts;
use jiff::Timestamp;
use meshgate_model::{ObjectRef, TokenBucket};
use meshgate_writer::Answer;
use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::sync::oneshot;
use uuid::Uuid;

use crate::{identity::Principal, metrics::Metrics, request_id::Receipt};

/// Several seconds of the most writes that a server can take.
const MAX_QUEUED_ENTRIES: usize = 1 << 16;
/// Anybody can cause a refusal, so only this many are logged each second. The rest are counted.
const REFUSALS_PER_SECOND: usize = 100;
const REFUSALS_BURST: usize = 1000;
const MAX_TEXT_CHARS: usize = 255;
/// Room for the longest that names anything: a tag of 255 characters, each of 12 once it is escaped.
const MAX_PATH_CHARS: usize = 3200;
/// A longer reply that is replayed is not searched for the id of what was made.
const MAX_SEARCHED_BYTES: usize = 16 << 10;
const FLUSH_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Write,
    /// An operator's question to an agent, such as a capture or a list of flows.
    Query,
    /// A wrong password or token.
    LoginFailed,
    /// A known user lacks the role.
    Denied,
}

#[derive(Serialize)]
pub struct Entry {
    time: Timestamp,
    event: Event,
    source: IpAddr,
    #[serde(skip_serializing_if = "Option::is_none")]
    user: Option<String>,
    /// The caller's own. An admin may write to another.
    #[serde(skip_serializing_if = "Option::is_none")]
    project: Option<String>,
    method: String,
    path: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    status: Option<u16>,
    #[serde(skip_serializing_if = "Option::is_none")]
    revision: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    created: Option<Uuid>,
    /// A field of its own, since readers of the log take `created` for one id.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    created_in_bulk: Vec<Uuid>,
    #[serde(skip_serializing_if = "Option::is_none")]
    query: Option<Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    request_id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    global_request_id: Option<String>,
    /// From the request's arrival until it was logged.
    #[serde(skip_serializing_if = "Option::is_none")]
    duration_ms: Option<f64>,
    #[serde(skip)]
    receipt: Option<Arc<Receipt>>,
    /// It is a wrong password for a user who exists.
    #[serde(skip)]
    is_guess: bool,
}

impl Entry {
    pub fn new(event: Event, source: IpAddr, request: &Parts) -> Self {
        let receipt = Receipt::of(request);
        Self {
            time: Timestamp::now(),
            event,
            source,
            user: None,
            project: None,
            method: excerpt(request.method.as_str()),
            path: plainly_spelled(request.uri.path()),
            status: None,
            revision: None,
            created: None,
            created_in_bulk: Vec::new(),
            query: None,
            request_id: receipt.map(|it| it.id.clone()),
            global_request_id: receipt.and_then(|it| it.global_id.clone()),
            duration_ms: None,
            receipt: receipt.cloned(),
            is_guess: false,
        }
    }

    pub fn by(self, principal: &Principal) -> Self {
        Self { project: Some(excerpt(&principal.caller.project)), ..self.by_name(&principal.user) }
    }

    pub fn by_name(self, user: &str) -> Self {
        Self { user: Some(excerpt(user)), ..self }
    }

    pub fn guessing(self, user_exists: bool) -> Self {
        Self { is_guess: user_exists, ..self }
    }

    pub fn asking(self, query: Value) -> Self {
        Self { query: Some(query), ..self }
    }

    pub fn answered(self, answer: &Answer) -> Self {
        #[derive(Deserialize)]
        struct Resource {
            id: Uuid,
        }
        let (status, body) = (answer.response.status, &answer.response.body);
        let made = (answer.replayed && status == 201 && body.len() <= MAX_SEARCHED_BYTES)
            .then(|| serde_json::from_slice::<std::collections::BTreeMap<&str, Resource>>(body));
        let (created, created_in_bulk) = match answer.response.created[..] {
            [] => (made.and_then(|made| Some(made.ok()?.pop_first()?.1.id)), Vec::new()),
            [id] => (Some(id), Vec::new()),
            ref ids => (None, ids.to_vec()),
        };
        let revision = answer.position.map(|position| position.revision.0);
        Self { status: Some(status), revision, created, created_in_bulk, ..self }
    }

    /// Whether nothing came of it.
    fn is_refusal(&self) -> bool {
        match self.event {
            Event::Write => self.revision.is_none() && self.status != Some(504),
            Event::Query => false,
            Event::LoginFailed | Event::Denied => true,
        }
    }
}

/// Routes ignore empty segments, needless escapes and how an id is spelled, which could hide an id from a search of the log.
fn plainly_spelled(path: &str) -> String {
    const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_');
    let names_a_project = path.contains("quotas") || path.contains("auto-allocated-topology");
    let plain = |segment| {
        let bytes: Vec<_> = percent_decode_str(segment).collect();
        let (name, suffix) =
            bytes.strip_suffix(b".json").map_or((&bytes[..], ""), |it| (it, ".json"));
        // A project's id has no hyphens, and must stay so.
        let is_id = |id: &Uuid| ObjectRef::from_uuid(*id).is_some() || !names_a_project;
        match Uuid::try_parse_ascii(name).ok().filter(is_id) {
            Some(id) => format!("/{id}{suffix}"),
            None => format!("/{}", percent_encode(&bytes, ESCAPED)),
        }
    };
    path.split('/').filter(|segment| !segment.is_empty()).map(plain).collect()
}

fn excerpt(text: &str) -> String {
    text.chars().take(MAX_TEXT_CHARS).collect()
}

enum Message {
    Entry(Box<Entry>),
    Flush(oneshot::Sender<()>),
}

pub struct Audit {
    messages: SyncSender<Message>,
    /// Wrong passwords for real users have their own, so that a flood of other refusals cannot hide them.
    refusals: Mutex<[TokenBucket; 2]>,
    started: Instant,
    skipped: Counter,
    lost: Counter,
}

impl Audit {
    /// Appends to the file, or without one writes to standard error.
    pub fn open(path: Option<&Path>, metrics: &Metrics) -> anyhow::Result<Self> {
        let output: Box<dyn Write + Send> = match path {
            Some(path) => {
                let file = open(path);
                let file =
                    file.with_context(|| format!("cannot open --audit-log {}", path.display()))?;
                Box::new(Rotated { path: path.to_owned(), file })
            }
            None => Box::new(io::stderr()),
        };
        let (messages, inbox) = sync_channel(MAX_QUEUED_ENTRIES);
        let (skipped, lost) = (metrics.audit_skipped.clone(), metrics.audit_lost.clone());
        let failures = lost.clone();
        let thread = std::thread::Builder::new().name("audit".into());
        thread.spawn(move || write_all(&inbox, BufWriter::new(output), &failures))?;
        Ok(Self { messages, refusals: Mutex::default(), started: Instant::now(), skipped, lost })
    }

    pub fn log(&self, mut entry: Entry) {
        let now = self.started.elapsed();
        let kind = usize::from(entry.is_guess);
        let took = entry.receipt.take().map(|receipt| receipt.stopwatch.elapsed());
        entry.duration_ms = took.map(|took| took.as_micros() as f64 / 1e3);
        entry.path.truncate(if entry.is_refusal() { MAX_TEXT_CHARS } else { MAX_PATH_CHARS });
        if entry.is_refusal()
            && !self.refusals.lock()[kind].take(1, REFUSALS_PER_SECOND, REFUSALS_BURST, now)
        {
            self.skipped.inc();
        } else if self.messages.try_send(Message::Entry(Box::new(entry))).is_err() {
            self.lost.inc();
        }
    }

    /// Waits a moment for all that was logged to be written.
    pub async fn flush(&self) {
        let (sender, flushed) = oneshot::channel();
        let _ = self.messages.try_send(Message::Flush(sender));
        let _ = tokio::time::timeout(FLUSH_TIME, flushed).await;
    }
}

fn open(path: &Path) -> io::Result<File> {
    File::options().append(true).create(true).mode(0o600).open(path)
}

/// A file that is made anew when it has been renamed or removed.
struct Rotated {
    path: PathBuf,
    file: File,
}

impl Write for Rotated {
    /// It is given whole lines, so none is split between two files.
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        let inode = |found: io::Result<Metadata>| found.map(|it| (it.dev(), it.ino())).ok();
        // If no new one can be made, the old one is still better than none.
        if inode(self.path.metadata()) != inode(self.file.metadata())
            && let Ok(file) = open(&self.path)
        {
            self.file = file;
        }
        self.file.write(lines)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

/// All in printable ASCII, so that no caller's text commands the terminal of whoever reads it.
fn line_of(entry: &Entry) -> String {
    let mut line = String::new();
    for unit in serde_json::to_string(entry).unwrap_or_default().encode_utf16() {
        match u8::try_from(unit) {
            Ok(byte @ ..0x7f) => line.push(byte.into()),
            _ => line += &format!("\\u{unit:04x}"),
        }
    }
    line + "\n"
}

fn write_all(inbox: &Receiver<Message>, mut output: impl Write, lost: &Counter) {
    while let Ok(first) = inbox.recv() {
        let mut waiters = Vec::new();
        for message in std::iter::once(first).chain(inbox.try_iter()) {
            match message {
                Message::Entry(entry) => {
                    // In one piece, so that no other line on standard error lands inside it.
                    let line = line_of(&entry);
                    lost.inc_by(output.write_all(line.as_bytes()).is_err().into());
                }
                Message::Flush(waiter) => waiters.push(waiter),
            }
        }
        lost.inc_by(output.flush().is_err().into());
        drop(waiters);
    }
}
