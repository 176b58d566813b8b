//! A member that was given up may return with writes that the others lack. It keeps a copy of them before it takes part again.
//!
//! Nothing on its disk shows whether their callers were answered. If no other disk was old, they were not.

use std::time::Duration;
use std::{fs, io};

use anyhow::Context;
use futures_util::future::join_all;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::data::GIVEN_UP_COPY;
use super::decision::{Ends, Report, Stage, was_left_behind};
use super::peers::{Ask, Link};
use super::reach::duplicate;
use super::state::Supervisor;

/// How long a member that could start at once waits for the others' reports.
const REPORT_TIMEOUT: Duration = Duration::from_millis(300);

/// For a disk that is proved current, and so would start without asking.
pub(super) async fn may_be_left_behind(supervisor: &Supervisor) -> bool {
    let (me, own) = (supervisor.config.me, supervisor.report());
    let ask = async |(member, link): (usize, &Link)| match member == me {
        true => Some(own),
        false => timeout(REPORT_TIMEOUT, link.ask(&Ask::Report)).await.ok()?.ok(),
    };
    let reports = join_all(supervisor.links.iter().enumerate().map(ask)).await;
    judge(supervisor, &reports)
}

fn judge(supervisor: &Supervisor, reports: &[Option<Report>]) -> bool {
    let (me, last) = (supervisor.config.me, supervisor.data.lock().wal.last_request());
    let seen = reports.iter().flatten().filter_map(|it| Some(it.went_on[me]?.highest)).max();
    let mut returns_from = supervisor.returns_from.lock();
    *returns_from = seen.max(*returns_from);
    was_left_behind(me, last, reports)
}

/// Call it now and then while etcd runs. A note is shared while its member is silent, and dropped once that is back.
pub(super) fn follow_returns(
    supervisor: &Supervisor,
    reports: &[Option<Report>],
) -> io::Result<()> {
    let me = supervisor.config.me;
    let returned_from = supervisor.returns_from.lock().take_if(|_| supervisor.is_working());
    supervisor.data.lock().change_went_on(|went_on| {
        for (member, (own, report)) in went_on.iter_mut().zip(reports).enumerate() {
            *own = match report {
                _ if member == me => returned_from.map(|it| Ends::with(*own, it)).or(*own),
                Some(it) if it.stage == Stage::Led && it.disk.log_end().is_some() => None,
                Some(_) => *own,
                None => own.or(reports.iter().flatten().find_map(|it| it.went_on[member])),
            };
        }
    })
}

/// Returns whether this member has such writes. Then it must not go on from its log if it can help that:
/// the others may have given the same terms and indexes to other entries.
pub(super) async fn keep_writes(
    supervisor: &Supervisor,
    reports: &[Option<Report>],
) -> anyhow::Result<bool> {
    let last = supervisor.data.lock().wal.last_request();
    if !judge(supervisor, reports) {
        return Ok(false);
    }
    let kept = supervisor.files.root().join(format!("{GIVEN_UP_COPY}{}-{}", last.term, last.index));
    if !kept.exists() {
        let why = "this member was given up, and must keep writes that the others lack";
        let (copy, to) = (duplicate(supervisor).await.context(why)?, kept.clone());
        let files = supervisor.files.clone();
        let save = move || {
            let root = fs::File::open(files.root())?;
            rustix::fs::syncfs(&root)?;
            fs::rename(copy.path(), to)?;
            root.sync_all()
        };
        spawn_blocking(save).await?.context(why)?;
        tracing::error!(
            "this member was given up, and has writes that the others lack; kept its files as {}",
            kept.display()
        );
    }
    Ok(true)
}
