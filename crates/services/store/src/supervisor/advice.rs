//! What `/healthz` and the log tell an operator when a member cannot go on by itself.

use super::config::Config;
use super::decision::{Disk, Hearing, Report, Wait, absentees, lacks_a_log, majority, without};

pub(super) const NO_LEADER: &str = "waiting for a majority to elect a leader; each other member's log or \
                         /healthz says what it waits for";

fn force_start(config: &Config, member: usize) -> String {
    let (address, credentials) = (config.args.members[member].address, &config.args.credentials);
    format!(
        "meshgate force-start --member {address} --credentials {} --fleet FILE",
        credentials.display()
    )
}

fn give_up(config: &Config, names: &[&str]) -> String {
    let (address, credentials) = (config.own().address, config.args.credentials.display());
    format!(
        "to go on without what is gone for good, run `meshgate give-up {} --member {address} \
         --credentials {credentials}`",
        names.join(" ")
    )
}

/// The command that rebuilds the store from the most advanced log among the reports.
fn rebuild(config: &Config, reports: &[Option<Report>]) -> Option<String> {
    let ends = reports.iter().enumerate().filter_map(|(at, it)| Some(((*it)?.disk.log_end()?, at)));
    ends.max().map(|(_, best)| format!("`{} --alone`", force_start(config, best)))
}

/// The end of a sentence about silent members, if those that answer are no majority even by force.
fn too_few(config: &Config, reports: &[Option<Report>]) -> Option<String> {
    let answers = || reports.iter().flatten();
    let voters = answers().filter(|it| matches!(it.disk, Disk::Voter(_)) && !it.is_promoting);
    let needed = majority(reports.len());
    let command = rebuild(config, reports)?;
    (voters.count() < needed && (needed..reports.len()).contains(&answers().count())).then(|| {
        format!(
            "; too few of the members that answer have a vote, so if the rest are gone for good, \
             run {command}"
        )
    })
}

pub(super) fn lacks_writes(witness: &str) -> String {
    format!(
        "{witness} holds writes that the remaining members lack, so one of their disks is old; bring \
         the missing disk back, or lose those writes by `force-start --alone`"
    )
}

/// For a member that is held back.
pub(super) fn held_back(
    config: &Config,
    wait: &Wait,
    reports: &[Option<Report>],
    hearing: &Hearing,
) -> String {
    let names = |members: &[usize]| {
        Vec::from_iter(members.iter().map(|&it| &config.args.members[it].name[..]))
    };
    let absent = absentees(config.me, reports);
    let rest = without(&absent, reports);
    let way_on = match hearing {
        _ if !lacks_a_log(&rest) => None,
        Hearing::Ahead(witness) => {
            rebuild(config, &rest).map(|command| format!("{}: {command}", lacks_writes(witness)))
        }
        _ if !absent.is_empty() => Some(give_up(config, &names(&absent))),
        _ => None,
    };
    let has_log = reports[config.me].is_some_and(|own| own.disk.log_end().is_some());
    let vouch = has_log.then(|| {
        format!("; if you know that this disk is current, run `{}`", force_start(config, config.me))
    });
    let hint = too_few(config, reports).or(vouch).unwrap_or_default();
    let is_short = |&member: &usize| reports[member].is_some_and(|it| it.has_short_log);
    let hint = match Vec::from_iter((0..reports.len()).filter(is_short)) {
        short if short.is_empty() => hint,
        short => format!("; the log of {} has lost its end{hint}", names(&short).join(" and ")),
    };
    match wait {
        Wait::Reports(silent) => {
            let hint = way_on.map(|it| format!("; {it}")).unwrap_or_default()
                + if matches!(hearing, Hearing::Ahead(_)) { "" } else { &hint };
            format!(
                "this disk may be old or empty and there is no majority; \
                 waiting for {} to start and report{hint}",
                names(silent).join(" and ")
            )
        }
        Wait::Majority => match way_on.filter(|_| !absent.is_empty()) {
            Some(way_on) => format!(
                "{} has the most advanced log, and its etcd keeps failing; {way_on}",
                names(&absent).join(" and ")
            ),
            None => format!("waiting for the other members to form a majority{hint}"),
        },
        Wait::Witnesses => match hearing {
            Hearing::Open(why) => format!("a member's log is missing; {why}"),
            _ => way_on.unwrap_or("waiting for the members' reports to settle".into()),
        },
        Wait::Operator => format!(
            "most disks are empty or damaged, so saved writes may be lost; bring the disks back, \
             or run {}empty every member and `meshgate restore` a backup",
            rebuild(config, reports).map(|it| format!("{it}, or ")).unwrap_or_default()
        ),
    }
}

/// For a member whose etcd runs without a majority.
pub(super) fn leaderless(config: &Config, reports: &[Option<Report>]) -> String {
    format!("{NO_LEADER}{}", too_few(config, reports).unwrap_or_default())
}

pub(super) fn disputed(config: &Config) -> String {
    format!(
        "this database differs from another member's, so one of them is damaged; start the other \
         members, which settle that. If they run or are gone for good, and you trust this disk, stop every \
         other member and run `{} --alone`",
        force_start(config, config.me)
    )
}

pub(super) fn interrupted_alone(config: &Config) -> String {
    format!(
        "a forced start was interrupted; run `{} --alone` again",
        force_start(config, config.me)
    )
}

pub(super) fn force_first(config: &Config, ahead: usize) -> String {
    let member = &config.args.members[ahead];
    format!(
        "{} ({}) has a longer log, and must be part of the majority; force it instead if it waits, or stop it \
         to give up its writes",
        member.name, member.address
    )
}
