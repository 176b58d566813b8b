//! Slows down the guessing of passwords.
//!
//! The attempts on one name from one address are taken one at a time, and a wrong one keeps its place
//! for a moment. Nothing is ever locked: the same user at another address does not wait at all, and
//! at the same address waits only behind the guesses that came before.

use std::{
    net::{IpAddr, Ipv6Addr},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use meshgate_neutron::Error;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until, timeout},
};

use super::{User, users::fingerprint};
use crate::{background::Background, gate::Gate};

/// It is counted from the start of the attempt, so it also hides whether the name exists.
const FAILURE_TIME: Duration = Duration::from_millis(100);
const MAX_WAIT: Duration = Duration::from_secs(30);
/// How many attempts may wait for longer than one failure takes. Further ones get 429.
const MAX_WAITING: usize = 512;

pub struct Logins {
    waiting: Semaphore,
    turns: Gate<(IpAddr, Vec<u8>)>,
    hashing: Arc<Background<IpAddr>>,
}

pub struct Attempt {
    pub source: IpAddr,
    pub password: String,
    /// The entries of the users file that it may be for.
    pub users: Vec<Arc<User>>,
}

impl Default for Logins {
    fn default() -> Self {
        Self { waiting: Semaphore::new(MAX_WAITING), turns: Gate::new(1), hashing: Arc::default() }
    }
}

impl Logins {
    /// The first of the attempt's users that has its password.
    pub async fn check(
        &self,
        name: &str,
        attempt: Attempt,
        on_failure: impl FnOnce() + Send + 'static,
    ) -> Result<Option<Arc<User>>, Error> {
        let busy = || {
            let message = "Too many logins under this name are coming from your address.";
            Error::new(429, "TooManyRequests", message)
        };
        let site = site_of(attempt.source);
        let mut entering = pin!(self.turns.enter((site, fingerprint(name))));
        let turn = match timeout(FAILURE_TIME, &mut entering).await {
            Ok(turn) => turn,
            Err(_) => {
                let _waiting = self.waiting.try_acquire().map_err(|_| busy())?;
                timeout(MAX_WAIT, entering).await.map_err(|_| busy())?
            }
        };
        // At once, so that its body is never among the strangers'.
        let mut known = attempt.users.iter().take_while(|user| !user.verifier.is_slow());
        if let Some(user) = known.find(|it| it.verifier.accepts(&attempt.password)) {
            return Ok(Some(user.clone()));
        }
        let hashing = self.hashing.clone();
        // In a task of its own, or a guesser could hang up on all but a quick answer.
        let judged = tokio::spawn(async move {
            let (began, Attempt { password, users, .. }) = (Instant::now(), attempt);
            let is_slow = users.iter().any(|user| user.verifier.is_slow());
            let find = move || users.into_iter().find(|user| user.verifier.accepts(&password));
            let user = if is_slow { hashing.run(site, find).await? } else { find() };
            if user.is_none() {
                on_failure();
                sleep_until(began + FAILURE_TIME).await;
            }
            drop(turn);
            Ok(user)
        });
        judged.await.map_err(|_| busy())?
    }
}

/// One IPv6 client has a whole /64.
pub fn site_of(source: IpAddr) -> IpAddr {
    match source {
        IpAddr::V4(_) => source,
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
    }
}

#[cfg(test)]
mod tests {
    use futures_util::{StreamExt, stream::FuturesUnordered};

    use super::*;

    #[tokio::test]
    async fn only_so_many_attempts_wait() {
        let logins = Logins::default();
        let attempt =
            || Attempt { source: [192, 0, 2, 1].into(), password: "no".into(), users: vec![] };
        let guesses: FuturesUnordered<_> =
            (0..MAX_WAITING + 100).map(|_| logins.check("nobody", attempt(), || ())).collect();
        // They are judged one by one, so those without room are answered first.
        let first: Vec<_> = guesses.take(100).collect().await;
        assert!(first.iter().filter(|answer| answer.is_err()).count() > 50);
    }
}
