//! The steps before and after a write that involves several tenants, or takes several changes. docs/internals/sharing.md has the reasons.

use std::{sync::Arc, time::Duration};

use meshgate_model::{Revision, TenantId};
use meshgate_neutron::{Error, mending::may_take_steps};
use meshgate_writer::{ANSWER_TIME, Answer, Position, View, Work, Write};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{Effort, Engine, with_effort};

/// After a step that was refused, as by a project's rate.
const STEP_PAUSE: Duration = Duration::from_millis(100);

impl Engine {
    /// Calls `on_busy` at once if the tenant has many writes waiting.
    pub async fn write(
        self: &Arc<Self>,
        mut write: Write,
        effort: Effort,
        on_busy: impl FnOnce(),
    ) -> Answer {
        let came = self.now();
        let answer = match self.prepare(&mut write, effort, came).await {
            Ok(()) => {
                let recalls = matches!(&write.work, Work::Request(it) if it.may_recall());
                let lender = (!recalls).then(|| write.work.tenant());
                let adds_subnets =
                    matches!(&write.work, Work::Request(it) if it.may_add_public_subnets());
                let is_large =
                    |it: &View| it.tenant(write.work.tenant()).is_some_and(may_take_steps);
                let takes_steps = matches!(&write.work, Work::Request(it) if it.adds_or_deletes_subnets())
                    && self.latest().is_some_and(|it| is_large(&it));
                let limited = write.limited;
                let mut answer = self.submit(write, effort, came, on_busy).await;
                if takes_steps && let Some(at) = answer.position {
                    let left = (came + ANSWER_TIME).saturating_sub(self.now());
                    let done = timeout(left, self.finish_subnets(at, limited)).await;
                    answer = done.map_or_else(
                        |_| Answer::unknown(),
                        |at| Answer { position: Some(at), ..answer },
                    );
                }
                if adds_subnets && let Some(at) = answer.position {
                    tokio::spawn(self.clone().address_waiting_routers(at.revision));
                }
                match answer.awaits_copies {
                    true => {
                        let left = (came + ANSWER_TIME).saturating_sub(self.now());
                        let saved_at = answer.position.map(|at| at.revision);
                        let done = timeout(left, self.refresh_copies(lender, saved_at)).await;
                        done.ok().flatten().map_or_else(Answer::unknown, |revision| Answer {
                            position: answer.position.map(|at| Position { revision, ..at }),
                            ..answer
                        })
                    }
                    false => answer,
                }
            }
            Err(refusal) => refusal,
        };
        self.count_write(&answer, came);
        answer
    }

    /// Chooses the write's tenant, and readies the projects whose groups it may copy.
    async fn prepare(
        self: &Arc<Self>,
        write: &mut Write,
        effort: Effort,
        came: Duration,
    ) -> Result<(), Answer> {
        let view = self.view_for_writes().await?;
        let Write { work: Work::Request(request), key, .. } = write else { return Ok(()) };
        if !request.resolve(&self.context(&view, ""), None) {
            // This server may be behind, or an earlier attempt at this write has deleted what it names.
            let view = self.current().await?;
            let answered_in = key.as_ref().and_then(|key| view.imported_tenant_that_answered(key));
            request.resolve(&self.context(&view, ""), answered_in);
        }
        if !with_effort(effort, || request.is_crossing(&self.context(&view, ""))) {
            return Ok(());
        }
        let view = self.current().await?;
        let first_writes = with_effort(effort, || {
            let cloud = self.context(&view, "");
            request.route_in(&cloud, |tenant| {
                key.as_ref().is_some_and(|key| view.has_answered(tenant, key))
            });
            request.first_writes(&cloud)
        });
        for first in first_writes {
            let first = Write { work: Work::Request(first), key: None, limited: false };
            let answer = self.submit(first, Effort::Light, came, || ()).await;
            match answer.response.status {
                ..300 => drop(self.current().await?),
                504 => {
                    return Err(Error::unavailable(
                        "The store is too slow. Nothing was changed; try again.",
                    )
                    .into());
                }
                _ => return Err(answer),
            }
        }
        Ok(())
    }

    /// Returns a position at which every port has followed the subnets that were made or deleted by `at`.
    async fn finish_subnets(self: &Arc<Self>, mut at: Position, limited: bool) -> Position {
        loop {
            let view = self.view_when(|view| view.revision() >= at.revision).await;
            if view.with_unfinished_subnets().all(|it| it != at.tenant) {
                return Position {
                    version: view.version(at.tenant),
                    revision: view.revision(),
                    ..at
                };
            }
            let step = Write { work: Work::Mend(at.tenant), key: None, limited };
            match self.submit(step, Effort::Heavy, self.now(), || ()).await.position {
                Some(saved) => at = saved,
                None => sleep(STEP_PAUSE).await,
            }
        }
    }

    /// This only saves them the second until the next round of upkeep.
    async fn address_waiting_routers(self: Arc<Self>, saved_at: Revision) {
        for tenant in
            self.view_when(|view| view.revision() >= saved_at).await.with_waiting_routers()
        {
            self.write_unattended(Write { work: Work::Mend(tenant), key: None, limited: false });
        }
    }

    /// Returns a revision at which every copy of the lender's resources has what was saved by `revision`, or else by now.
    /// Without a lender, it waits for those of all.
    pub async fn refresh_copies(
        self: &Arc<Self>,
        lender: Option<TenantId>,
        mut revision: Option<Revision>,
    ) -> Option<Revision> {
        // A deleted floating IP's address is released only after its last copy is gone.
        for is_own_turn in [false, true] {
            let view = match revision {
                Some(revision) => self.view_when(|view| view.revision() >= revision).await,
                None => self.current().await.ok()?,
            };
            let mut refreshes = JoinSet::new();
            let is_own = |work: &Work| matches!(work, Work::Refresh(at, of) if *at == of.tenant);
            for write in view.refreshes(lender).filter(|it| is_own(&it.work) == is_own_turn) {
                let engine = self.clone();
                refreshes.spawn(async move {
                    engine.submit(write, Effort::Light, engine.now(), || ()).await
                });
            }
            revision = Some(view.revision());
            while let Some(refreshed) = refreshes.join_next().await {
                revision = revision.max(Some(refreshed.ok()?.position?.revision));
            }
        }
        revision
    }
}
