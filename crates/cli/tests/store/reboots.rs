//! Members that reboot while another has long been dead.

use rustix::process::Signal;

use crate::members::Members;
use crate::writer::Writer;

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

/// Kills the members in `dead`, and returns once the others have noted that on their disks.
async fn degraded(count: usize, dead: &[usize]) -> (Members, Writer) {
    let mut members = Members::started(count).await;
    let mut writer = Writer::new(&members).await;
    writer.save(3).await;
    dead.iter().for_each(|&member| members.kill(member));
    writer.save(3).await;
    for survivor in (0..count).filter(|member| !dead.contains(member)) {
        for member in dead {
            members.says(survivor, &format!("m{member} is unreachable")).await;
        }
    }
    (members, writer)
}

fn power_off(members: &mut Members, member: usize) {
    members.kill(member);
    members.lose_guard(member);
    members.clear_log(member);
}

#[tokio::test]
async fn each_survivor_may_reboot_and_so_may_both() {
    let (mut members, mut writer) = degraded(3, &[C]).await;
    for rebooted in [&[A][..], &[B], &[A, B]] {
        rebooted.iter().for_each(|&member| power_off(&mut members, member));
        rebooted.iter().for_each(|&member| members.start(member));
        writer.save(2).await;
        writer.check().await;
    }
    members.start_all().await;
    members.kill(A);
    writer.save(1).await;
    writer.check().await;
}

#[tokio::test]
async fn one_of_five_may_reboot_while_two_are_dead() {
    let (mut members, mut writer) = degraded(5, &[3, 4]).await;
    power_off(&mut members, B);
    members.start(B);
    writer.save(1).await;
    writer.check().await;
}

/// While A is frozen, C comes back and saves writes with B. Then C dies again, and B returns with
/// a copy of its disk that agrees with all that A remembers. Only C has those writes.
#[tokio::test]
async fn a_copy_from_before_the_dead_member_came_back_does_not_start() {
    let (mut members, mut writer) = degraded(3, &[C]).await;
    members.signal(A, Signal::STOP);
    members.copy_disk(B);
    members.start(C);
    writer.save(3).await;
    members.kill(C);
    power_off(&mut members, B);
    members.put_copy_back(B);
    members.signal(A, Signal::CONT);
    members.start(B);
    members.says(B, "waiting for m2 to start").await;
    assert!(writer.store.revision().await.is_err());
    assert!(!members.log(B).contains("starting etcd"));
    members.start_all().await;
    writer.save(1).await;
    writer.check().await;
}
