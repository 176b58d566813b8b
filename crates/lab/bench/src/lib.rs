//! Plays a workload against a cluster and reports on it.
//!
//! Every machine of a run starts its own share of the cluster, emulates its own guests and injects
//! its own faults. Machine 0 also coordinates the run. A run on one machine works the same way.
//!
//! | folder | job |
//! |---|---|
//! | `machine` | one machine's processes, guests, faults and measurements |
//! | `coordinator` | the steps of a run, and the news of each change |
//! | `api_driver` | the API's clients, and the check of its history |
//! | `link` | the star between the coordinator and the machines |
//! | `switch` | with `--switch`, the bundles that carry all packets between machines |
//! | `trial` | whether the machines can carry their shares, tried with bare packets |
//! | `results` | from each machine's result to the [`report`] |

/// A function that takes from one kind of message, and gives `None` for the others.
macro_rules! pick {
    ($kind:pat => $taken:expr) => {
        |message| if let $kind = message { Some($taken) } else { None }
    };
}

mod api_driver;
mod args;
mod clock;
mod coordinator;
pub mod html;
mod link;
mod machine;
mod markdown;
mod phases;
pub mod report;
mod results;
mod run;
mod site;
pub mod summary;
mod switch;
mod trial;

pub use args::{BenchArgs, MergeArgs, VmTransport};
pub use run::{bench, merge};
pub use switch::Switch;

#[cfg(test)]
mod tests {
    use meshgate_datapath::timeouts as enforced;
    use meshgate_guests::timeouts as expected;

    #[test]
    fn a_full_packet_fills_the_default_mtu() {
        let underlay = meshgate_writer::Settings::default().underlay_mtu;
        assert_eq!(
            usize::from(underlay - meshgate_guests::MTU),
            meshgate_wire::tunnel::OVERHEAD_BYTES
        );
    }

    #[test]
    fn the_oracle_expects_the_timeouts_that_the_datapath_has() {
        assert_eq!(
            [
                expected::UDP_STREAM,
                expected::UDP_SHORT,
                expected::TCP_TRANSITORY,
                expected::TCP_CLOSED,
                expected::TCP_LAST_ACK
            ],
            [
                enforced::UDP_STREAM,
                enforced::UDP_SHORT,
                enforced::TCP_TRANSITORY,
                enforced::TCP_CLOSED,
                enforced::TCP_LAST_ACK
            ]
            .map(|ms| ms.0 as i64 * 1000),
        );
        assert!(enforced::SHORT_UDP_PORTS.contains(&meshgate_workload::OPEN_UDP_PORT));
    }
}
