//! What a write that is put off may be waiting to hear.

use meshgate_model::{Format, Revision};

use crate::View;

/// Such a write is decided again once this has changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Doubts {
    device_names: (Revision, [usize; 3]),
    applied: Option<(Revision, usize)>,
    present: usize,
    format: Format,
}

impl Doubts {
    pub fn of(view: &View) -> Self {
        let awaits_hosts = !view.releases.is_empty() || view.restore_awaits.is_some();
        let applied = (view.applied.by_most.revision, view.applied.by_the_rest.len());
        Self {
            device_names: view.tap_names.doubts(),
            applied: awaits_hosts.then_some(applied),
            present: view.present.len(),
            format: view.format,
        }
    }
}
