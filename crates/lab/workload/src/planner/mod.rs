//! Makes a [`Plan`], in steps: what is wanted when, the first objects, the changes that serve
//! each want, their probes, and the faults.

mod cold;
mod edits;
mod faults;
mod layout;
mod probes;
mod script;
mod shares;
mod vms;
mod wants;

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
    let wants = wants::list(&plan, &mut random)?;
    layout::lay_out(&mut plan, &wants, &mut random)?;
    script::write(&mut plan, &wants, &mut random);
    probes::choose(&mut plan, &mut random);
    cold::choose(&mut plan);
    faults::choose(&mut plan, &mut random);
    Ok(plan)
}
