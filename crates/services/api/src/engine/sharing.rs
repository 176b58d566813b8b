//! The steps before and after a write that involves several tenants. docs/internals/sharing.md has the reasons.

use std::{sync::Arc, time::Duration};

use meshgate_model::{Revision, TenantId};
use meshgate_neutron::Error;
use meshgate_writer::{ANSWER_TIME, Answer, Position, Work, Write};
use tokio::{task::JoinSet, time::timeout};

use super::{Effort, Engine, with_effort};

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
                let payer = write.work.payer();
                let answer = self.submit(write, effort, came, on_busy).await;
                self.limited.note(payer, &answer.response, self.now());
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
