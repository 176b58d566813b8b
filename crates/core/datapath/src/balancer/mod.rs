//! What hosts and gateways share of load balancing. docs/internals/balancers.md has the whole design.
//!
//! A *chooser* is the client's host, or a gateway. It picks a member, and sends the packet there as it is. The
//! member's host translates, and takes no segment of a connection that it does not have.
//!
//! | file | its job |
//! |---|---|
//! | `tables/balancers/mod.rs` | a tenant's balancers |
//! | `tables/balancers/route.rs` | the way to a VIP |
//! | `tables/balancers/spread.rs` | which member a new connection gets |
//! | `tables/balancers/pool.rs` | what a chooser has heard of the members' health |
//! | `roll_call.rs` | one question to all members' hosts |
//! | `claim.rs` | how a member gets a flow of datagrams, and keeps it |
//! | `notes.rs` | the claims that an agent has heard |
//! | `searches.rs` | how a chooser finds the member of such a flow |
//! | `wire/peer/balancer.rs` | what a chooser and a member's host tell each other |
//! | `pipeline/balancer/` | the decisions of the client's host and of the member's |
//! | `host/balancer/` | a host's answers to choosers, its health checks, limits and statistics |
//! | `gateway/balancer/` | a gateway's choice, and its search for a connection's member |

mod claim;
mod notes;
mod roll_call;
mod searches;

pub use claim::{Claim, Facts, Holding, LEASE, Outcome};
pub use notes::Notes;
pub use roll_call::RollCall;
pub use searches::{Allowance, Searches};

#[cfg(test)]
mod tests {
    use meshgate_model::{Id, Version};
    use meshgate_wire::{packet::FlowKey, peer::*};

    use super::{claim::MAX_SUSPECTS, notes::MAX_CLAIMANTS};

    #[test]
    fn the_longest_evidence_fits_in_a_message() {
        let (end, member) = ("ffff::ffff".parse().unwrap(), Id(u64::MAX));
        let (version, age) = (Version(u64::MAX), Millis(u64::MAX));
        let evidence = Some(Box::new(Evidence {
            nonce: u64::MAX,
            is_whole: true,
            notes: vec![Note { member, version, age }; MAX_CLAIMANTS],
            edited: version,
            are_out: vec![(member, true); MAX_SUSPECTS],
            gateways: u64::MAX,
            held: Some(Held { stamp: u32::MAX, age }),
            is_first: true,
            version: Version(u64::MAX),
        }));
        let connection = Connection::from(FlowKey {
            protocol: 255,
            source: end,
            source_port: u16::MAX,
            destination: end,
            destination_port: u16::MAX,
        });
        let answer = Message::Sought { member, connection, is_here: true, evidence };
        assert!(answer.encode().len() <= Message::MAX_BYTES);
    }
}
