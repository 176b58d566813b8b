//! The least that this machine's disk takes to make a write durable.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
    time::Instant,
};

use meshgate_workload::Micros;

const SYNCS: usize = 21;
const BLOCK: [u8; 4096] = [1; 4096];

/// The median time to overwrite one block and sync it, which changes no metadata. This blocks.
pub(super) fn bare_sync(folder: &Path) -> io::Result<Micros> {
    let path = folder.join("sync-trial");
    let file = File::create(&path)?;
    fs::remove_file(&path)?;
    let sync = |_| {
        let began = Instant::now();
        file.write_all_at(&BLOCK, 0)?;
        file.sync_data()?;
        Ok(began.elapsed().as_nanos().div_ceil(1000) as Micros)
    };
    let mut times = (0..SYNCS).map(sync).collect::<io::Result<Vec<_>>>()?;
    times.sort_unstable();
    Ok(times[SYNCS / 2])
}
