//! What an import has done, or would do.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::review::Loss;
use crate::operator::output::one_line;

/// What becomes of a project.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    Imported,
    Updated,
    Removed,
    Unchanged,
    HeldBack,
    EditedInMeshgate,
    GoneFromNeutron,
}

impl Fate {
    pub fn is_written(self) -> bool {
        self < Self::Unchanged
    }

    pub fn needs_attention(self) -> bool {
        self > Self::Unchanged
    }

    fn text(self) -> &'static str {
        match self {
            Self::Imported => "imported",
            Self::Updated => "updated",
            Self::Removed => "removed",
            Self::Unchanged => "unchanged in Neutron since the last import",
            Self::HeldBack => "held back",
            Self::EditedInMeshgate => "left alone, because of edits in Meshgate; see --overwrite",
            Self::GoneFromNeutron => "no longer in Neutron; see --undo",
        }
    }
}

#[derive(Serialize)]
pub struct Report<'a> {
    pub dry_run: bool,
    pub projects: BTreeMap<&'a str, Fate>,
    pub losses: BTreeSet<Loss>,
    /// How many of Neutron's own ports have each `device_owner`.
    pub left_behind: &'a BTreeMap<String, usize>,
}

impl Report<'_> {
    /// Holds back the projects with a loss that is not accepted.
    pub fn add(&mut self, losses: Vec<Loss>) {
        for loss in losses.iter().filter(|loss| !loss.accepted) {
            self.projects.get_mut(&*loss.project).into_iter().for_each(|it| *it = Fate::HeldBack);
        }
        self.losses.extend(losses);
    }

    pub fn text(&self) -> String {
        let mut lines = Vec::new();
        let (mut last_project, mut open) = (None, BTreeMap::<_, usize>::new());
        for Loss { project, subject, kind, id, name, message, accepted } in &self.losses {
            if last_project.replace(project) != Some(project) {
                lines.push(format!("Project {project}:"));
            }
            let name = if name.is_empty() { String::new() } else { format!(" ({name})") };
            let mark = if *accepted { " Accepted." } else { "" };
            let what = if kind.is_empty() { String::new() } else { format!("{kind}/{id}{name}: ") };
            lines
                .push(format!("  {:<20} {what}{message}{mark}", subject.as_deref().unwrap_or("-")));
            if let Some(subject) = subject.as_ref().filter(|_| !accepted) {
                *open.entry(subject).or_default() += 1;
            }
        }
        if !open.is_empty() {
            let counts =
                Vec::from_iter(open.iter().map(|(word, count)| format!("{word} ({count})")));
            lines.push(format!("Mend these, or name them in --accept: {}.", counts.join(", ")));
        }
        let own = Vec::from_iter(
            self.left_behind.iter().map(|(owner, count)| format!("{owner} ({count})")),
        );
        if self.dry_run && !own.is_empty() {
            lines.push(format!("Neutron's own ports are left behind: {}.", own.join(", ")));
        }
        for fate in BTreeSet::from_iter(self.projects.values()) {
            let ids =
                Vec::from_iter(self.projects.iter().filter(|it| it.1 == fate).map(|it| *it.0));
            let would = if self.dry_run && fate.is_written() { "would be " } else { "" };
            let plural = if ids.len() == 1 { "" } else { "s" };
            lines.push(format!("{} project{plural} {would}{}.", ids.len(), fate.text()));
            for id in ids.iter().filter(|_| *fate > Fate::HeldBack) {
                lines.push(format!("  {id}"));
            }
        }
        if self.projects.is_empty() {
            lines.push("There is nothing to do.".into());
        }
        Vec::from_iter(lines.iter().map(|line| one_line(line))).join("\n")
    }
}
