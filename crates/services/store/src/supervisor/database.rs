//! Reads how far etcd has applied its log, from its database and without running it.
//!
//! That file is bbolt's: two meta pages, and a B+ tree of buckets. A small bucket lies inside its parent's value.

use std::fs::File;
use std::hash::Hasher;
use std::os::unix::fs::FileExt;
use std::path::Path;

const HEADER_BYTES: usize = 16;
const ELEMENT_BYTES: usize = 16;
const BRANCH: u16 = 1;
/// Bounds for a damaged file.
const MAX_DEPTH: usize = 8;
const MAX_NODE_BYTES: u64 = 1 << 20;

/// `None` if the file is missing or unreadable. etcd must not be running.
pub(super) fn applied_index(path: &Path) -> Option<u64> {
    let tree = Tree { file: File::open(path).ok()?, page_bytes: rustix::param::page_size() as u64 };
    let (_, root) = (0..2).filter_map(|page| tree.meta(page)).max()?;
    let bucket = tree.find(tree.node(root)?, b"meta")?;
    let top = match u64::from_ne_bytes(bytes(&bucket, 0)?) {
        0 => bucket.get(HEADER_BYTES..)?.to_vec(),
        page => tree.node(page)?,
    };
    Some(u64::from_be_bytes(bytes(&tree.find(top, b"consistent_index")?, 0)?))
}

fn bytes<const N: usize>(all: &[u8], at: usize) -> Option<[u8; N]> {
    all.get(at..)?.first_chunk().copied()
}

struct Tree {
    file: File,
    page_bytes: u64,
}

impl Tree {
    /// The transaction and the root's page, unless the meta page is torn.
    fn meta(&self, page: u64) -> Option<(u64, u64)> {
        let meta = self.node(page)?.split_off(HEADER_BYTES);
        let number = |at| bytes(&meta, at).map(u64::from_ne_bytes);
        let mut checksum = fnv::FnvHasher::default();
        checksum.write(meta.get(..56)?);
        (checksum.finish() == number(56)?).then_some((number(48)?, number(16)?))
    }

    /// A page with those that it overflows into.
    fn node(&self, page: u64) -> Option<Vec<u8>> {
        let (at, mut header) = (page.checked_mul(self.page_bytes)?, [0; HEADER_BYTES]);
        self.file.read_exact_at(&mut header, at).ok()?;
        let pages = 1 + u64::from(u32::from_ne_bytes(bytes(&header, 12)?));
        let mut node = vec![0; MAX_NODE_BYTES.min(pages * self.page_bytes) as usize];
        self.file.read_exact_at(&mut node, at).ok().map(|()| node)
    }

    fn find(&self, mut node: Vec<u8>, key: &[u8]) -> Option<Vec<u8>> {
        for _ in 0..MAX_DEPTH {
            let is_branch = u16::from_ne_bytes(bytes(&node, 8)?) == BRANCH;
            let count = usize::from(u16::from_ne_bytes(bytes(&node, 10)?));
            let word = |at| bytes(&node, at).map(|it| u32::from_ne_bytes(it) as usize);
            // An element gives its key's distance and length. In a leaf those follow four bytes of flags.
            let key_of = |element| {
                let at = if is_branch { element } else { element + 4 };
                Some(element + word(at)?..element + word(at)? + word(at + 4)?)
            };
            let mut elements = (0..count).map(|nth| HEADER_BYTES + nth * ELEMENT_BYTES);
            let text = |element| node.get(key_of(element)?);
            let element = elements.rfind(|&it| text(it).is_some_and(|it| it <= key))?;
            if !is_branch {
                let start = key_of(element).filter(|_| text(element) == Some(key))?.end;
                return node.get(start..start + word(element + 12)?).map(Vec::from);
            }
            node = self.node(u64::from_ne_bytes(bytes(&node, element + 8)?))?;
        }
        None
    }
}
