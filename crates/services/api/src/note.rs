//! The file in `--dir` by which a server knows, after a restart, what the store once held.
//!
//! ```text
//! CRC-32C, revision, and if there is a receipt: its version, its sealed bytes
//! ```
//!
//! It is only ever a reason to doubt the store. So nothing waits for it, and one that is old or lost costs
//! only what it knew.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::PathBuf,
    time::Duration,
};

use anyhow::Context;
use meshgate_model::{Receipt, Revision, Version};
use meshgate_writer::Seen;
use tokio::{sync::watch, task::spawn_blocking, time::sleep};

const FILE: &str = "seen";
/// The disk may be a store member's too.
const SAVE_GAP: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct Note {
    dir: PathBuf,
    /// Begins the checksum, so that a note of another cloud or `--store-prefix` fails it.
    seed: u32,
}

impl Note {
    pub fn open(dir: PathBuf, authority: u64, prefix: &str) -> anyhow::Result<Self> {
        fs::create_dir_all(&dir)
            .with_context(|| format!("cannot create --dir {}", dir.display()))?;
        let owner = format!("{authority} {}", prefix.trim_end_matches('/'));
        Ok(Self { dir, seed: crc32c::crc32c(owner.as_bytes()) })
    }

    pub fn load(&self) -> Seen {
        let seen = fs::read(self.dir.join(FILE)).ok().map(|bytes| self.decode(&bytes));
        if seen == Some(None) {
            tracing::warn!("the note in --dir is damaged or another cloud's, so it is ignored");
        }
        seen.flatten().unwrap_or_default()
    }

    /// Saves each change.
    pub async fn keep(self, mut seen: watch::Receiver<Seen>) -> anyhow::Result<()> {
        let mut is_failing = false;
        loop {
            if !is_failing {
                seen.changed().await?;
            }
            let (note, latest) = (self.clone(), seen.borrow_and_update().clone());
            let saved = spawn_blocking(move || note.save(&latest)).await?;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_sound_note_of_the_same_store_counts() {
        let dir = tempfile::tempdir().unwrap();
        let open = |authority, prefix| Note::open(dir.path().into(), authority, prefix).unwrap();
        let receipt = Some(Receipt { written: Version(3), sealed: vec![1, 2] });
        let seen = Seen { revision: Revision(7), receipt };
        open(1, "/m/").save(&seen).unwrap();
        assert_eq!(open(1, "/m").load(), seen);
        assert_eq!(
            [open(2, "/m/").load(), open(1, "/n/").load()],
            [Seen::default(), Seen::default()]
        );
        let mut bytes = fs::read(dir.path().join(FILE)).unwrap();
        bytes[4] ^= 1;
        assert_eq!(open(1, "/m/").decode(&bytes), None);
    }
}
