//! An L7 policy that loses a rule would match more requests, and one that loses all would match none.
//! Either could open what was private. So it rejects every request that it might have matched.

use std::borrow::Cow;
use std::collections::BTreeSet;

use meshgate_neutron::import::{Attributes, Batch, Finding, Flaw, Step};
use serde_json::{Value, json};

use super::kinds::{L7_POLICIES, L7_RULES};
use super::source::text;

pub const EFFECT: &str = "Without it, its policy rejects all that the other rules match.";

/// Whether it is about a rule that Meshgate cannot have as it is, although it has the rule's policy.
pub fn loses_rule(batch: &Batch<'_>, finding: &Finding) -> bool {
    let changes_meaning = match &finding.flaw {
        Flaw::Lost(name) | Flaw::RefusedAttribute(name) => name != "tags",
        Flaw::Refused => true,
        Flaw::Lacks(_) => false,
    };
    let Some(Step::Put { kind, attributes }) = batch.steps.get(finding.step) else { return false };
    // One that is switched off has no effect.
    changes_meaning && kind == L7_RULES && attributes.get("admin_state_up") != Some(&json!(false))
}

/// Makes each of these `rules` match every request, and its policy reject those.
pub fn reject_for(batches: &mut [Batch<'_>], rules: &BTreeSet<String>) {
    let mut policies = BTreeSet::new();
    for rule in puts(batches, L7_RULES, rules) {
        policies.insert(text(rule, "l7policy_id").to_owned());
        let all = json!({"type": "PATH", "compare_type": "STARTS_WITH", "value": "/", "key": null, "invert": false});
        set(rule, all);
    }
    for policy in puts(batches, L7_POLICIES, &policies) {
        policy.retain(|name, _| !name.starts_with("redirect_"));
        set(policy, json!({"action": "REJECT"}));
    }
}

fn set(attributes: &mut Attributes, values: Value) {
    attributes.extend(values.as_object().cloned().unwrap_or_default());
}

fn puts<'a>(
    batches: &'a mut [Batch<'_>],
    wanted: &str,
    ids: &BTreeSet<String>,
) -> Vec<&'a mut Attributes> {
    let steps = batches.iter_mut().flat_map(|it| &mut it.steps);
    let found = steps.filter_map(|step| match step {
        Step::Put { kind, attributes }
            if kind == wanted && ids.contains(text(attributes, "id")) =>
        {
            Some(Cow::to_mut(attributes))
        }
        _ => None,
    });
    found.collect()
}
