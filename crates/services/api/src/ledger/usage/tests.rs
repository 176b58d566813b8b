use std::time::Instant;

use jiff::SignedDuration;

use super::*;
use crate::ledger::database::{Database, prepare};

/// So many hours after the ledger began.
fn hour(hours: i64) -> Timestamp {
    "2031-01-31T22:00:00Z".parse::<Timestamp>().unwrap() + SignedDuration::from_hours(hours)
}

fn begin(db: &Connection) {
    db.execute("UPDATE ledger SET began_ms = ?", [hour(0).as_millisecond()]).unwrap();
    db.execute("UPDATE clock SET sure_ms = ?", [hour(0).as_millisecond()]).unwrap();
}

fn clocks(time_of_day: i64, uptime: i64) -> Reading {
    Reading { time_of_day: hour(time_of_day), uptime: Duration::from_hours(uptime as u64) }
}

fn read(db: &Connection, clocks: Reading, (id, born, bytes): (u64, i64, u64)) {
    let age_ms = (clocks.uptime.as_millis() as i64 - born * 3_600_000) as u64;
    let totals = [bytes, 0, 0, 0];
    let meter = Meter { id, port: Uuid::max(), payer: None, scope: Scope::Ipv6, age_ms, totals };
    add(db, vec![meter], clocks, Duration::ZERO).unwrap();
}

fn all(by: Grouping) -> Selection {
    Selection { by, project: None, port: None, address: None }
}

/// Each reading is an hour, a meter's id, the hour of its birth, and its bytes.
fn ledger_of(readings: &[(i64, u64, i64, u64)]) -> Connection {
    let db = Connection::open_in_memory().unwrap();
    prepare(&db, SCHEMA).unwrap();
    begin(&db);
    for &(at, id, born, bytes) in readings {
        read(&db, clocks(at, at), (id, born, bytes));
    }
    db
}

fn sent(db: &Connection, from: i64, to: i64, now: i64) -> u64 {
    let range = Range::new(Some(hour(from)), Some(hour(to)), hour(now)).unwrap();
    report(db, &range, &all(Grouping::Port)).unwrap().iter().map(|it| it.outside.sent_bytes).sum()
}

#[test]
fn each_byte_counts_once_in_the_period_in_which_it_was_first_read() {
    let db = ledger_of(&[
        (1, 7, 0, 100),
        (1, 7, 0, 100),
        (2, 7, 0, 130),
        (2, 7, 0, 110),
        (3, 7, 0, 130),
        (3, u64::MAX, 3, 5),
    ]);
    assert_eq!(
        [(1, 2), (2, 3), (3, 4), (0, 4), (2, 26)].map(|(from, to)| sent(&db, from, to, 30)),
        [100, 30, 5, 135, 35]
    );
    assert_eq!(sent(&db, 2, 2 + 28 * 24, 5_000), 35);
}

#[test]
fn a_meter_that_is_older_than_what_the_ledger_knows_counts_only_from_its_first_reading() {
    assert_eq!(sent(&ledger_of(&[(1, 7, -1, 9_000), (2, 7, -1, 9_001)]), 0, 3, 3), 1);
    let forgotten = ledger_of(&[
        (1, 7, 0, 9_000),
        (3_000, 8, 3_000, 0),
        (3_001, 7, 0, 9_001),
        (3_001, 7, 0, 9_003),
    ]);
    assert_eq!(sent(&forgotten, 3_001, 3_002, 3_002), 2);
}

#[test]
fn a_port_is_forgotten_with_its_last_month() {
    let db = ledger_of(&[(1, 7, 0, 100)]);
    let left = [3_000, 10_000].map(|at| {
        add(&db, Vec::new(), clocks(at, at), Duration::ZERO).unwrap();
        db.query_row("SELECT count(*) FROM series", [], |row| row.get::<_, u8>(0)).unwrap()
    });
    assert_eq!(left, [1, 0]);
}

#[test]
fn a_wrong_time_of_day_loses_no_byte() {
    let [ahead, behind] = [20_000, -20_000].map(|wrong| {
        let db = ledger_of(&[(1, 7, 0, 100), (2, 7, 0, 100)]);
        read(&db, clocks(wrong, 3), (7, 0, 120));
        read(&db, clocks(4, 4), (7, 0, 123));
        assert_eq!(sent(&db, 0, 3, 5), 100);
        sent(&db, 3, 5, 5)
    });
    assert_eq!([ahead, behind], [23; 2]);
}

#[test]
fn a_meter_that_begins_and_rests_under_a_slow_clock_counts_once() {
    for wrong in [0, -20_000] {
        let db = ledger_of(&[(1, 7, 0, 100), (2, 7, 0, 100)]);
        read(&db, clocks(wrong, 3), (8, 3, 50));
        (4..6).for_each(|at| read(&db, clocks(at, at), (8, 3, 50)));
        assert_eq!([sent(&db, 0, 3, 6), sent(&db, 3, 6, 6)], [100, 50]);
    }
}

#[test]
fn a_clock_that_was_set_right_moves_nothing_when_it_passes_its_old_time() {
    let db = ledger_of(&[(1, 7, 0, 0), (4, 7, 0, 0)]);
    (0..5).for_each(|at| read(&db, clocks(at, 5 + at), (7, 0, 50)));
    assert_eq!([sent(&db, 0, 1, 5), sent(&db, 1, 5, 5)], [50, 0]);
}

#[test]
fn a_ledger_that_began_with_a_fast_clock_goes_by_the_right_one() {
    let db = ledger_of(&[(1, 7, 0, 100)]);
    read(&db, clocks(-20_000, 2), (7, 0, 120));
    assert_eq!(sent(&db, -20_000, -19_999, -19_999), 20);
}

#[test]
fn a_ledger_does_not_claim_the_time_before_it_first_read_an_older_meter() {
    for (born, since) in [(-1, 2), (1, 0)] {
        assert_eq!(counted_since(&ledger_of(&[(2, 7, born, 100)])).unwrap(), hour(since));
    }
}

fn enrolment(id: u64, name: &str, retirements: u32) -> Enrolment {
    Enrolment { id: meshgate_model::HostId(id), name: name.into(), retirements }
}

#[test]
fn an_answer_under_a_new_id_ends_a_silence_unless_the_name_was_retired() {
    for (retirements, named) in [(1, &[][..]), (2, &["h"])] {
        let db = ledger_of(&[]);
        note_silences(&db, &[(enrolment(1, "h", 1), false)], (hour(3), hour(4))).unwrap();
        note_silences(&db, &[(enrolment(9, "h", retirements), true)], (hour(4), hour(5))).unwrap();
        let range = Range::new(Some(hour(3)), Some(hour(6)), hour(9)).unwrap();
        assert_eq!(silent_hosts(&db, &range).unwrap(), named);
    }
}

#[test]
fn a_host_that_never_answers_again_is_named_for_the_time_of_its_silence() {
    let db = ledger_of(&[]);
    let hosts = [1, 2].map(|it| (enrolment(it, &it.to_string(), 0), false));
    note_silences(&db, &hosts, (hour(3), hour(4))).unwrap();
    note_silences(&db, &[(enrolment(2, "2", 0), true)], (hour(4), hour(5))).unwrap();
    for (from, named) in [(1, &[][..]), (3, &["1"]), (5, &[])] {
        let range = Range::new(Some(hour(from)), Some(hour(from + 1)), hour(9)).unwrap();
        assert_eq!(silent_hosts(&db, &range).unwrap(), named);
    }
}

#[test]
fn absurd_totals_break_no_report() {
    let db = ledger_of(&Vec::from_iter((0..20).map(|id| (1, id, 0, u64::MAX))));
    assert_eq!(sent(&db, 1, 2, 2), MAX_TOTAL);
}

#[tokio::test]
#[ignore = "a benchmark"]
async fn times_of_a_ledger_with_90_000_ports() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("usage.sqlite");
    let db = Database::start(path.clone(), SCHEMA, 1).unwrap();
    db.run(|db| {
        begin(db);
        Ok(())
    })
    .await
    .unwrap();
    let random = |n| meshgate_model::SplitMix::new(n).next_u64();
    let port = move |n| Uuid::from_u64_pair(random(n), n);
    for day in 1..=28 {
        let meter = |n: u64| Meter {
            id: random(n / 45).wrapping_add(n),
            port: port(n / 2),
            scope: if n.is_multiple_of(2) {
                Scope::Inside
            } else {
                Scope::Ipv4((n as u32 / 8).into())
            },
            age_ms: 0,
            payer: None,
            totals: [1 << 33, 1 << 23, 1 << 33, 1 << 23]
                .map(|most| day as u64 * (1 + random(n) % most)),
        };
        let (meters, began, at) =
            (Vec::from_iter((0..180_000).map(meter)), Instant::now(), clocks(24 * day, 24 * day));
        let projects = Vec::from_iter((0..5_000).map(|it| format!("{it:032}")));
        db.run(move |db| {
            add(db, meters, at, Duration::ZERO)?;
            let with_project =
                |it: Uuid| (it, projects[it.as_u64_pair().1 as usize % 5_000].clone());
            set_projects(db, ports_of_nobody(db)?.into_iter().map(with_project).collect())
        })
        .await
        .unwrap();
        println!(
            "collection {day}: {:?}, {} MB",
            began.elapsed(),
            path.metadata().unwrap().len() / 1_000_000
        );
    }
    for (span, days) in [("a month", 28), ("27 days", 27)] {
        for (name, selection) in [
            ("by project", all(Grouping::Project)),
            ("by port", all(Grouping::Port)),
            ("one port", Selection { port: Some(port(9)), ..all(Grouping::Port) }),
            (
                "one project",
                Selection { project: Some(format!("{:032}", 9)), ..all(Grouping::Port) },
            ),
            ("one address", Selection { address: Some("0.0.0.9".into()), ..all(Grouping::Port) }),
        ] {
            let (range, began) = (
                Range::new(Some(hour(2)), Some(hour(2 + 24 * days)), hour(700)).unwrap(),
                Instant::now(),
            );
            let rows = db.run(move |db| report(db, &range, &selection)).await.unwrap().len();
            println!("{span}, {name}: {rows} rows in {:?}", began.elapsed());
            assert!(rows > 0);
        }
    }
}

#[test]
fn a_slow_clock_moves_no_earlier_traffic_although_the_server_was_once_down_for_longer() {
    // It goes back into a time in which the server ran, or into the outage.
    for wrong in [103, 50] {
        let db = ledger_of(&[(1, 7, 0, 0)]);
        (101..=106).for_each(|at| read(&db, clocks(at, at - 99), (7, 0, at as u64 - 100)));
        read(&db, clocks(wrong, 8), (7, 0, 16));
        read(&db, clocks(108, 9), (7, 0, 16));
        let hours = [(0, 101), (101, 104), (104, 107), (107, 109)];
        assert_eq!(hours.map(|(from, to)| sent(&db, from, to, 109)), [0, 3, 3, 10]);
    }
}

/// The clock is off by each of these minutes in turn, for so many seconds, while a meter rises by one byte at each reading.
fn ledger_under(eras: &[(i64, u64)], restarts: bool) -> (Connection, u64) {
    ledger_beside_hosts(eras, restarts, false)
}

/// The same, and the hosts may tell the right time.
fn ledger_beside_hosts(eras: &[(i64, u64)], restarts: bool, hosts_tell: bool) -> (Connection, u64) {
    let (db, mut bytes) = (ledger_of(&[(0, 7, 0, 0)]), 0);
    let (mut started, mut now) = (0, 0);
    for &(minutes, seconds) in eras {
        if restarts {
            db.execute("UPDATE opening SET uptime_ms = NULL", []).unwrap();
            started = now + 2;
        }
        for _ in 0..2 {
            (now, bytes) = (now + seconds / 2, bytes + 1);
            let time_of_day = hour(0) + SignedDuration::from_secs(now as i64 + 60 * minutes);
            let uptime = Duration::from_secs(now - started);
            let (age_ms, totals) = (1_000 * now, [bytes, 0, 0, 0]);
            let meter =
                Meter { id: 7, port: Uuid::max(), payer: None, scope: Scope::Ipv6, age_ms, totals };
            add(&db, vec![meter], Reading { time_of_day, uptime }, Duration::ZERO).unwrap();
            if hosts_tell {
                compare_with_hosts(&db, time_of_day, -60_000 * minutes).unwrap();
            }
        }
    }
    (db, bytes)
}

#[test]
fn any_three_wrong_clocks_in_a_row_leave_all_traffic_in_the_present_hour() {
    let offset = |number: i64| [-120, -60, 0, 60, 120][number as usize % 5];
    let mut wrong = Vec::new();
    for (number, restarts) in (0..125).flat_map(|it| [(it, false), (it, true)]) {
        let minutes = [0, offset(number), offset(number / 5), offset(number / 25), 0];
        for hosts_tell in [false, true] {
            let (db, bytes) =
                ledger_beside_hosts(&minutes.map(|it| (it, 20)), restarts, hosts_tell);
            if [sent(&db, 0, 1, 9), sent(&db, -3, 4, 9)] != [bytes; 2] {
                wrong.push((minutes, restarts, hosts_tell));
            }
        }
    }
    assert_eq!(wrong, []);
}

#[test]
fn a_clock_that_was_fast_for_longer_than_its_offset_leaves_no_traffic_in_the_future() {
    for restarts in [false, true] {
        let eras = [(0, 20), (180, 20), (180, 4 * 3_600), (180, 20), (0, 20)];
        let (db, bytes) = ledger_under(&eras, restarts);
        assert_eq!([sent(&db, 0, 5, 9), sent(&db, 5, 9, 9)], [bytes, 0]);
    }
}

#[test]
fn a_clock_that_was_slow_for_longer_than_its_offset_leaves_no_traffic_in_hours_that_had_ended() {
    let eras = [(0, 20), (-180, 20), (-180, 4 * 3_600), (-180, 20), (0, 20)];
    for restarts in [true, false] {
        let (db, bytes) = ledger_beside_hosts(&eras, restarts, true);
        assert_eq!([sent(&db, -3, 5, 9), sent(&db, -3, 0, 9)], [bytes, 0]);
    }
}

/// Its readings are those of a clock that is slow for long, and is then set right.
#[test]
fn an_outage_moves_no_traffic_although_it_is_as_long_as_the_clock_was_once_fast() {
    let db = ledger_of(&[(0, 7, 0, 0)]);
    for at in 0..5 {
        read(&db, clocks(at - 3, at), (7, 0, 1 + at as u64));
        compare_with_hosts(&db, hour(at - 3), 0).unwrap();
    }
    db.execute("UPDATE opening SET uptime_ms = NULL", []).unwrap();
    read(&db, clocks(4, 0), (7, -7, 5));
    assert_eq!([sent(&db, -3, 2, 9), sent(&db, 2, 9, 9)], [5, 0]);
}
