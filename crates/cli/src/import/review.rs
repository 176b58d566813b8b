//! Has the API rehearse a plan, and takes out of it what the operator has agreed to lose.

use std::borrow::Cow;
use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use anyhow::{Context, Result};
use meshgate_client::{Method, Request};
use meshgate_neutron::import::{Batch, Finding, Flaw, Step, without};
use uuid::Uuid;

use super::api::Api;
use super::policies;
use super::source::{Source, text};

const REHEARSAL_TIME: Duration = Duration::from_secs(900);

const MTU_ADVICE: &str = "Raise --underlay-mtu to 130 more than this network's mtu, or accept the \
                          smaller one, which a running guest takes only with its next lease.";

/// Something of Neutron's that Meshgate would not have.
#[derive(PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
pub struct Loss {
    pub project: String,
    /// The word for `--accept`: an attribute, or a kind of resource. `None` if it cannot be accepted.
    pub subject: Option<String>,
    pub kind: String,
    pub id: String,
    pub name: String,
    pub message: String,
    pub accepted: bool,
}

pub struct Reviewer<'a> {
    pub api: &'a Api,
    pub source: &'a Source,
    pub accept: &'a [String],
}

impl Reviewer<'_> {
    /// If every loss is accepted, `batches` can then be written.
    pub async fn review(&self, batches: &mut [Batch<'_>]) -> Result<Vec<Loss>> {
        let mut findings = self.rehearse(batches).await?;
        let mut losses = self.unsupported(batches);
        let lost_rules = self.lost_rules(batches, &findings);
        if !lost_rules.is_empty() {
            policies::reject_for(batches, &lost_rules.iter().map(|it| it.id.clone()).collect());
            losses.extend(lost_rules);
            findings = self.rehearse(batches).await?;
        }
        // The resources that are left out, each with whether that is accepted.
        let mut left_out = HashMap::new();
        for (batch, findings) in batches.iter_mut().zip(findings) {
            let mut dropped = BTreeSet::new();
            for finding in findings {
                // Not even the rule in its place can be had, as for a quota.
                let is_final = policies::loses_rule(batch, &finding);
                let step = batch.steps.get_mut(finding.step).context("the API names no step")?;
                let loss = self.describe(&batch.project, step, &finding, &mut left_out);
                losses.extend(loss.map(|it| {
                    if is_final { Loss { subject: None, accepted: false, ..it } } else { it }
                }));
                match (finding.flaw, step) {
                    (Flaw::RefusedAttribute(name), Step::Put { attributes, .. }) => {
                        *attributes = Cow::Owned(without(attributes, &name));
                    }
                    (Flaw::Lost(_), _) => {}
                    _ => _ = dropped.insert(finding.step),
                }
            }
            let mut places = 0..;
            batch.steps.retain(|_| places.next().is_some_and(|it| !dropped.contains(&it)));
        }
        let with_losses = BTreeSet::from_iter(losses.iter().map(|loss| &loss.project));
        for batch in batches.iter_mut().filter(|batch| with_losses.contains(&batch.project)) {
            if let Some(Step::Finish { is_whole, .. }) = batch.steps.last_mut() {
                *is_whole = false;
            }
        }
        Ok(losses)
    }

    async fn rehearse(&self, batches: &[Batch<'_>]) -> Result<Vec<Vec<Finding>>> {
        let mut body = Vec::new();
        batches.iter().try_for_each(|batch| serde_json::to_writer(&mut body, batch))?;
        let request = Request::write(Method::POST, "/meshgate/v1/import/rehearsal", body);
        let reply = self.api.call(&request, REHEARSAL_TIME).await;
        Ok(reply.context("cannot rehearse the import")?.json()?)
    }

    fn lost_rules(&self, batches: &[Batch<'_>], findings: &[Vec<Finding>]) -> Vec<Loss> {
        let all = batches
            .iter()
            .zip(findings)
            .flat_map(|(batch, all)| all.iter().map(move |it| (batch, it)));
        let describe = |(batch, finding): (&Batch<'_>, &Finding)| {
            let step = &batch.steps[finding.step];
            let loss = self.describe(&batch.project, step, finding, &mut HashMap::new())?;
            Some(Loss { message: format!("{} {}", loss.message, policies::EFFECT), ..loss })
        };
        all.filter(|(batch, it)| policies::loses_rule(batch, it)).filter_map(describe).collect()
    }

    fn accepts(&self, subject: &str, id: &str) -> bool {
        self.accept.iter().any(|word| word == subject || word == id)
    }

    fn unsupported(&self, batches: &[Batch<'_>]) -> Vec<Loss> {
        let projects = BTreeSet::from_iter(batches.iter().map(|batch| &batch.project));
        let projects = projects.into_iter().filter_map(|it| self.source.projects.get_key_value(it));
        let all = projects.flat_map(|(id, it)| it.unsupported.iter().map(move |it| (id, it)));
        let describe = |(project, (kind, id)): (&String, &(String, String))| Loss {
            project: project.clone(),
            subject: Some(kind.clone()),
            kind: kind.clone(),
            id: id.clone(),
            name: String::new(),
            message: super::losses::explain(kind).into(),
            accepted: self.accepts(kind, id),
        };
        all.map(describe).collect()
    }

    fn describe(
        &self,
        project: &str,
        step: &Step<'_>,
        finding: &Finding,
        left_out: &mut HashMap<Uuid, (Option<String>, bool)>,
    ) -> Option<Loss> {
        let [kind, id, name] = match step {
            Step::Put { kind, attributes } => {
                [kind, text(attributes, "id"), text(attributes, "name")]
            }
            _ => [""; 3],
        };
        let mut message = finding.message.clone();
        let by = |word: &str| (Some(word.to_owned()), self.accepts(word, id));
        let (subject, accepted) = match &finding.flaw {
            Flaw::Lost(attribute) | Flaw::RefusedAttribute(attribute) => by(attribute),
            _ if kind.is_empty() => (None, false),
            // The routes of a router that is left out.
            Flaw::Refused | Flaw::Lacks(_) if left_out.contains_key(&id.parse().ok()?) => {
                return None;
            }
            Flaw::Refused => by(kind),
            Flaw::Lacks(other) if let Some(cause) = left_out.get(other) => {
                message = format!("It needs {other}, which is left out.");
                cause.clone()
            }
            Flaw::Lacks(other) => {
                message = match self.source.places.get(other) {
                    Some(it) => {
                        format!("It needs {other}, so import the project {} too.", it.project)
                    }
                    None => format!("It needs {other}, which Neutron did not list. Try again."),
                };
                (None, false)
            }
        };
        if let (Flaw::Refused | Flaw::Lacks(_), Ok(id)) = (&finding.flaw, id.parse()) {
            left_out.insert(id, (subject.clone(), accepted));
        }
        if subject.as_deref() == Some("mtu") {
            message = format!("{message} {MTU_ADVICE}");
        }
        let [project, kind, id, name] = [project, kind, id, name].map(String::from);
        Some(Loss { project, subject, kind, id, name, message, accepted })
    }
}
