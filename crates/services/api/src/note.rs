//! The file in `--dir` by which a server knows, after a restart, what the store once held.
//!
//! ```text
//! CRC-32C, revision, and if there is a receipt: its version, its sealed bytes
//! ```
//!
//! It is only ever a reason to doubt the store. So a server goes on without a disk that is full or hangs, and
//! a note that is old or lost costs only what it knew.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::PathBuf,
    time::Duration,
};

use meshgate_model::{Receipt, Revision, Version};
use meshgate_writer::Seen;
use tokio::{
    sync::{oneshot, watch},
    time::{sleep, timeout},
};

use crate::Args;

const FILE: &str = "seen";
/// The disk may be a store member's too.
const SAVE_GAP: Duration = Duration::from_millis(250);
const LOAD_TIME: Duration = Duration::from_secs(5);

/// Without `--dir`, the audit log's folder is the only one that a server is known to be able to write.
/// Call it once that log has been opened.
pub fn folder(args: &Args) -> Option<PathBuf> {
    let beside_log = || {
        let is_file = |path: &&PathBuf| fs::symlink_metadata(path).is_ok_and(|it| it.is_file());
        let name = format!(".meshgate-api-{}-{}", args.listen.ip(), args.listen.port());
        Some(args.audit_log.as_ref().filter(is_file)?.with_file_name(name))
    };
    args.dir.clone().or_else(beside_log)
}

#[derive(Clone)]
pub struct Note {
    dir: PathBuf,
    /// Begins the checksum, so that a note of another cloud or `--store-prefix` fails it.
    seed: u32,
}

impl Note {
    pub fn new(dir: PathBuf, authority: u64, prefix: &str) -> Self {
        let owner = format!("{authority} {}", prefix.trim_end_matches('/'));
        Self { dir, seed: crc32c::crc32c(owner.as_bytes()) }
    }

    pub async fn load(&self) -> Seen {
        let path = self.dir.join(FILE);
        let read = timeout(LOAD_TIME, on_own_thread(|| fs::read(path))).await;
        let problem = match read.map(|read| read.map(|bytes| self.decode(&bytes))) {
            Ok(Ok(Some(seen))) => return seen,
            Ok(Err(error)) if error.kind() == io::ErrorKind::NotFound => return Seen::default(),
            Ok(Ok(None)) => "is damaged or another cloud's".into(),
            Ok(Err(error)) => format!("cannot be read ({error})"),
            Err(_) => "is on a disk that hangs".into(),
        };
        tracing::warn!("the note in --dir {problem}, so it is ignored");
        Seen::default()
    }

    /// Saves each change.
    pub async fn keep(self, mut seen: watch::Receiver<Seen>) -> anyhow::Result<()> {
        let mut is_failing = false;
        loop {
            if !is_failing {
                seen.changed().await?;
            }
            let (note, latest) = (self.clone(), seen.borrow_and_update().clone());
            let saved = on_own_thread(move || note.save(&latest)).await;
            if let (Err(error), false) = (&saved, is_failing) {
                tracing::warn!("cannot write to --dir: {error}");
            }
            is_failing = saved.is_err();
            sleep(SAVE_GAP).await;
        }
    }

    fn save(&self, seen: &Seen) -> io::Result<()> {
        let mut body = seen.revision.0.to_be_bytes().to_vec();
        if let Some(Receipt { written, sealed }) = &seen.receipt {
            body.extend(written.0.to_be_bytes().iter().chain(sealed));
        }
        fs::create_dir_all(&self.dir)?;
        let draft = self.dir.join("draft");
        let mut file = File::create(&draft)?;
        file.write_all(&[&self.sum(&body)[..], &body].concat())?;
        file.sync_all()?;
        fs::rename(draft, self.dir.join(FILE))?;
        File::open(&self.dir)?.sync_all()
    }

    fn decode(&self, bytes: &[u8]) -> Option<Seen> {
        let (_, body) = bytes.split_first_chunk().filter(|(sum, body)| **sum == self.sum(body))?;
        let (revision, rest) = body.split_first_chunk()?;
        let receipt = rest.split_first_chunk().map(|(written, sealed)| Receipt {
            written: Version(u64::from_be_bytes(*written)),
            sealed: sealed.to_vec(),
        });
        Some(Seen { revision: Revision(u64::from_be_bytes(*revision)), receipt })
    }

    fn sum(&self, body: &[u8]) -> [u8; 4] {
        crc32c::crc32c_append(self.seed, body).to_be_bytes()
    }
}

/// Not on one of the runtime's, which waits for those when it ends.
async fn on_own_thread<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (done, result) = oneshot::channel();
    std::thread::Builder::new().spawn(move || drop(done.send(work())))?;
    result.await.map_err(io::Error::other)?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_sound_note_of_the_same_store_counts() {
        let dir = tempfile::tempdir().unwrap();
        let open = |authority, prefix| Note::new(dir.path().into(), authority, prefix);
        let receipt = Some(Receipt { written: Version(3), sealed: vec![1, 2] });
        let seen = Seen { revision: Revision(7), receipt };
        open(1, "/m/").save(&seen).unwrap();
        assert_eq!(open(1, "/m").load().await, seen);
        assert_eq!(
            [open(2, "/m/").load().await, open(1, "/n/").load().await],
            [Seen::default(), Seen::default()]
        );
        let mut bytes = fs::read(dir.path().join(FILE)).unwrap();
        bytes[4] ^= 1;
        assert_eq!(open(1, "/m/").decode(&bytes), None);
    }
}
