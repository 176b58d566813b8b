//! Sends Nova the events that [`Notifier`] finds, and reports how that went.

mod client;
mod requests;

use std::{sync::Arc, time::Duration};

pub use client::Nova;
use meshgate_writer::{Delivery, Notifier, NovaEvent};
use tokio::{task::JoinSet, time::sleep};

use self::requests::Requests;
use crate::engine::{Effort, Engine, unix_seconds, with_effort};

/// Events that become due within this time share a request.
const GATHER_TIME: Duration = Duration::from_millis(10);
/// The least time between two transactions that delete delivered events.
const CLEANUP_TIME: Duration = Duration::from_millis(200);

pub async fn notify(nova: Nova, engine: Arc<Engine>) -> anyhow::Result<()> {
    let mut notifier = Notifier::new(engine.id(), unix_seconds());
    let mut cleanup = JoinSet::new();
    let nova = Arc::new(nova);
    let mut requests = Requests::new(nova.clone());
    let mut view = Arc::default();
    loop {
        // There is a new view with each of the follower's ticks, so retries need no timer.
        view = engine.view_after(&view).await;
        while let Some((events, statuses)) = requests.next_ended()? {
            report(&nova, &mut notifier, (&events, &statuses), &engine);
        }
        let now = engine.now();
        let (due, expired) = with_effort(Effort::Heavy, || {
            notifier.observe(&view, now);
            let expired = notifier.expire(now);
            (notifier.due(usize::MAX, now), expired)
        });
        if let Some(first) = expired.first() {
            tracing::warn!("gave up on {} events for Nova, such as {}", expired.len(), name(first));
            engine.metrics.count_nova_events("expired", expired.len());
        }
        requests.send(due);
        while cleanup.try_join_next().is_some() {}
        if let Some(transaction) = cleanup.is_empty().then(|| notifier.cleanup()).flatten() {
            let engine = engine.clone();
            cleanup.spawn(async move {
                engine.send(&transaction).await;
                sleep(CLEANUP_TIME).await;
            });
        }
        sleep(GATHER_TIME).await;
    }
}

fn report(
    nova: &Nova,
    notifier: &mut Notifier,
    (events, statuses): (&[NovaEvent], &[u16]),
    engine: &Engine,
) {
    let mut unsent = Vec::new();
    for (nth, event) in events.iter().enumerate() {
        let status = statuses.get(nth).copied();
        let delivery = notifier.on_answer(event, status, engine.now());
        tracing::debug!(status, ?delivery, "{}", name(event));
        let outcome = match delivery {
            Delivery::Sent => "sent",
            Delivery::Obsolete => "obsolete",
            Delivery::Refused => "refused",
            Delivery::Failed => "failed",
        };
        engine.metrics.count_nova_events(outcome, 1);
        if matches!(delivery, Delivery::Refused | Delivery::Failed) {
            unsent.push((event, status));
        }
    }
    if let Some(&(first, Some(status))) = unsent.first() {
        let (count, first, advice) = (unsent.len(), name(first), advice(status));
        tracing::warn!("Nova refused {count} events, such as {first} with {status}: {advice}");
    }
    if unsent.len() == events.len() && statuses.iter().any(|&it| it < 500) {
        nova.forget_token();
    }
}

fn name(event: &NovaEvent) -> String {
    format!("{} for port {} of server {}", event.name.as_str(), event.tag, event.server)
}

fn advice(status: u16) -> &'static str {
    match status {
        401 => "check the credentials in --nova-auth",
        403 => "give the --nova-auth account the roles admin and service",
        404 => {
            "if that server exists, give the --nova-auth account the admin role, and check --nova-url"
        }
        422 => "Nova has that server on no host",
        _ => "see the log of nova-api",
    }
}
