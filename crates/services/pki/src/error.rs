//! What can be wrong with credentials.

use std::path::{Path, PathBuf};

/// Credentials could not be read, used or made.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file is missing, unreadable or of the wrong kind.
    #[error(
        "cannot use {}: {reason}; `meshgate enrol` makes a folder with ca.pem, cert.pem and key.pem",
        path.display()
    )]
    Unusable {
        /// The file or folder.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// The cluster's secret is missing.
    #[error("no secret in {}: {reason}", path.display())]
    NoSecret {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// A file could not be written.
    #[error("cannot write {}: {reason}", path.display())]
    Unwritable {
        /// The file or folder.
        path: PathBuf,
        /// What the system said.
        reason: std::io::Error,
    },
    /// A certificate could not be made.
    #[error("cannot make a certificate for {name:?}: {reason}")]
    Unsignable {
        /// Whom it was for.
        name: String,
        /// Why not.
        reason: String,
    },
}

impl Error {
    pub(crate) fn unusable(path: &Path, reason: impl ToString) -> Self {
        Self::Unusable { path: path.to_owned(), reason: reason.to_string() }
    }
}
