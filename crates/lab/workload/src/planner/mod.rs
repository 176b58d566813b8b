//! Makes a [`Plan`] in steps: the demands (which kind of change is due when), the initial objects,
//! the changes that meet each demand, their probes, and the faults.

mod cold;
mod demands;
mod edits;
mod faults;
mod layout;
mod probes;
mod script;
mod shares;
mod vms;

use rand::SeedableRng;

use crate::{Plan, Spec, SpecError, micros};

/// Its stream is the same on every platform, for one release of the crate.
type Random = rand::rngs::StdRng;

pub(crate) fn plan(spec: Spec) -> Result<Plan, SpecError> {
    let mut random = Random::seed_from_u64(spec.seed);
    let mut plan = Plan {
        warm_at: micros(spec.warmup_s),
        end_at: micros(spec.warmup_s + spec.duration_s),
        spec,
        tenants: Vec::new(),
        vms: Vec::new(),
        floating_ips: Vec::new(),
        changes: Vec::new(),
        faults: Vec::new(),
        surges: Vec::new(),
        floods: Vec::new(),
    };
    let demands = demands::list(&plan, &mut random)?;
    layout::lay_out(&mut plan, &demands, &mut random)?;
    script::write(&mut plan, &demands, &mut random);
    probes::choose(&mut plan, &mut random);
    cold::choose(&mut plan);
    faults::choose(&mut plan, &mut random);
    layout::forward_ports(&mut plan, &mut random);
    Ok(plan)
}
