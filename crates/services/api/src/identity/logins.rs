//! Slows down the guessing of passwords.
//!
//! The attempts on one name from one address are taken one at a time, and a wrong one keeps its place
//! for a moment. Nothing is ever locked: the same user at another address does not wait at all, and
//! at the same address waits only behind the guesses that came before.

use std::{
    net::{IpAddr, Ipv6Addr},
    sync::Arc,
    time::Duration,
};

use meshgate_neutron::Error;
use tokio::time::{Instant, sleep_until, timeout};

use super::{User, users::fingerprint};
use crate::{background::Background, gate::Gate};

/// It is counted from the start of the attempt, so it also hides whether the name exists.
const FAILURE_TIME: Duration = Duration::from_millis(100);
const MAX_WAIT: Duration = Duration::from_secs(30);

pub struct Logins {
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
        Self { turns: Gate::new(1), hashing: Arc::default() }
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
        let turn = timeout(MAX_WAIT, self.turns.enter((site, fingerprint(name)))).await;
        let (turn, hashing) = (turn.map_err(|_| busy())?, self.hashing.clone());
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
