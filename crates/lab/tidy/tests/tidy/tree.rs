//! The files of the repository.

use std::path::{Path, PathBuf};

/// What a build or a run leaves behind.
const MADE: [&str; 3] = ["bin", "out", "target"];

pub fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(3).unwrap().to_owned()
}

/// Every file under `folder` whose name ends in `ending`, with its text.
pub fn files(folder: &Path, ending: &str) -> Vec<(PathBuf, String)> {
    let mut found = Vec::new();
    for entry in folder.read_dir().unwrap().map(Result::unwrap) {
        let (path, name) = (entry.path(), entry.file_name().to_string_lossy().into_owned());
        if name.starts_with('.') || (folder == root() && MADE.contains(&name.as_str())) {
            continue;
        }
        if path.is_dir() {
            found.extend(files(&path, ending));
        } else if name.ends_with(ending) {
            found.push((path.clone(), std::fs::read_to_string(path).unwrap()));
        }
    }
    found
}
