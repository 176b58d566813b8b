//! Counts the copies in `--dir` that may be all that is left of some write. Their alerts last until an operator has removed them.

use std::convert::Infallible;
use std::time::Duration;
use std::{fs, io};

use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::data::{DISPUTED_COPY, GIVEN_UP_COPY};
use super::state::Supervisor;

const INTERVAL: Duration = Duration::from_secs(2);

pub(super) async fn count(supervisor: &Supervisor) -> Infallible {
    loop {
        let files = supervisor.files.clone();
        let list = move || {
            let names = fs::read_dir(files.root())?.flatten().map(|it| it.file_name());
            io::Result::Ok(Vec::from_iter(names))
        };
        if let Ok(Ok(names)) = spawn_blocking(list).await {
            let count =
                |kind| names.iter().filter(|it| it.to_string_lossy().starts_with(kind)).count();
            supervisor.metrics.given_up_copies.set(count(GIVEN_UP_COPY) as i64);
            supervisor.metrics.disputed_copies.set(count(DISPUTED_COPY) as i64);
        }
        sleep(INTERVAL).await;
    }
}
