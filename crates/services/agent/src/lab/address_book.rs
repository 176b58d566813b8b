//! The UDP addresses of emulated peers. They are kept in a file, so that an emulated VM stays attached
//! across a restart of the agent, as a real VM's device does.

use std::{
    fmt::{Display, Write as _},
    fs::{self, File},
    io::{self, Write},
    net::SocketAddr,
    path::{Path, PathBuf},
    str::FromStr,
};

use anyhow::Context;
use litemap::LiteMap;
use meshgate_datapath::Prefetch;

use crate::cache::Cache;

/// When it is full, the older half is forgotten, until those peers next speak.
const MAX_ENTRIES: usize = 16_384;

/// A map that is also a file of `key address` lines, in which the last line for a key counts.
pub struct AddressBook<K> {
    /// Each with the line that it came from.
    entries: LiteMap<K, (SocketAddr, usize)>,
    path: PathBuf,
    file: File,
    lines: usize,
}

impl<K: Copy + Ord + Display + FromStr> AddressBook<K> {
    pub fn open(path: PathBuf) -> anyhow::Result<Self> {
        let text = fs::read_to_string(&path).unwrap_or_default();
        let entry = |(number, line): (usize, &str)| {
            let (key, address) = line.strip_suffix('\n')?.split_once(' ')?;
            Some((key.parse().ok()?, (address.parse().ok()?, number)))
        };
        let mut entries = LiteMap::new();
        for (key, value) in text.split_inclusive('\n').enumerate().filter_map(entry) {
            entries.insert(key, value);
        }
        // Without room for a new file, it goes on with the old one.
        let file = rewrite(&path, &mut entries)
            .or_else(|_| File::options().append(true).create(true).open(&path))
            .with_context(|| format!("cannot write to {}; check --runtime-dir", path.display()))?;
        Ok(Self { lines: entries.len(), entries, path, file })
    }

    pub fn get(&self, key: K) -> Option<SocketAddr> {
        self.entries.get(&key).map(|&(address, _)| address)
    }

    pub fn prefetch(&self) {
        Cache.fetch(self.entries.as_slice());
    }

    pub fn keys(&self) -> impl Iterator<Item = K> + '_ {
        self.entries.keys().copied()
    }

    /// Returns whether the key is new or its address has changed.
    pub fn set(&mut self, key: K, address: SocketAddr) -> bool {
        let is_news = self.get(key) != Some(address);
        if is_news && let Err(error) = self.write(key, address) {
            tracing::warn!(%error, path = %self.path.display(), "a restart will forget an address");
        }
        is_news
    }

    /// The file keeps its line until it is next rewritten, so a restart may bring the key back.
    pub fn forget(&mut self, key: K) {
        self.entries.remove(&key);
    }

    fn write(&mut self, key: K, address: SocketAddr) -> io::Result<()> {
        self.entries.insert(key, (address, self.lines));
        self.lines += 1;
        if self.lines < MAX_ENTRIES {
            return self.file.write_all(format!("{key} {address}\n").as_bytes());
        }
        let rewritten = rewrite(&self.path, &mut self.entries);
        self.lines = self.entries.len();
        self.file = rewritten?;
        Ok(())
    }
}

/// Keeps the newest entries, renumbers them, and gives the file to append to.
fn rewrite<K: Copy + Ord + Display>(
    path: &Path,
    entries: &mut LiteMap<K, (SocketAddr, usize)>,
) -> io::Result<File> {
    let mut by_age: Vec<_> = std::mem::take(entries).into_tuple_vec();
    by_age.sort_by_key(|&(_, (_, line))| line);
    let newest = &by_age[by_age.len().saturating_sub(MAX_ENTRIES / 2)..];
    let mut text = String::new();
    for (line, &(key, (address, _))) in newest.iter().enumerate() {
        entries.insert(key, (address, line));
        let _ = writeln!(text, "{key} {address}");
    }
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(text.as_bytes())?;
    fs::rename(draft, path)?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_survives_a_restart_and_stays_bounded() {
        let folder = tempfile::tempdir().unwrap();
        let open = || AddressBook::<usize>::open(folder.path().join("book")).unwrap();
        let address = |port| SocketAddr::from(([127, 0, 0, 1], port));
        let mut book = open();
        for key in 0..2 * MAX_ENTRIES {
            book.set(key, address(1));
        }
        book.set(7, address(2));
        book.set(7, address(3));
        assert!(book.keys().count() <= MAX_ENTRIES);
        let book = open();
        assert_eq!(book.get(7), Some(address(3)));
        assert_eq!(book.get(2 * MAX_ENTRIES - 1), Some(address(1)));
        assert_eq!(book.get(0), None);
    }
}
