mod archived;

use super::*;
use crate::ledger::database::prepare;

const YEARS: i64 = 800 * 86_400;

fn second(second: i64) -> Timestamp {
    Timestamp::from_second(2_000_000_000 + second).unwrap()
}

fn ledger() -> Connection {
    let db = Connection::open_in_memory().unwrap();
    prepare(&db, &schema()).unwrap();
    db.execute("UPDATE clock SET sure_ms = ?", [second(0).as_millisecond()]).unwrap();
    db
}

/// One process's heartbeats, each with its time of day and the store's last confirmation.
fn run(db: &Connection, beats: impl IntoIterator<Item = (i64, i64)>) {
    let sample = |(uptime, (at, confirmed))| Sample {
        view: Arc::default(),
        clocks: Reading { time_of_day: second(at), uptime: Duration::from_secs(uptime) },
        stale: Some(Duration::from_secs((at - confirmed) as u64)),
        follows_gap: false,
    };
    log(db, None, (0..).zip(beats).map(sample).collect(), 180).unwrap();
}

/// The store has changed since the last process.
fn follow(db: &Connection, seconds: std::ops::RangeInclusive<i64>) {
    db.execute("UPDATE covered SET revision = -1", []).unwrap();
    run(db, seconds.map(|it| (it, it)));
}

fn hold(db: &Connection, (kind, prefix): (&str, &str), [since, until]: [i64; 2]) {
    let private = Some("10.0.0.1").filter(|_| kind == "floating_ip");
    let held = serde_json::json!([{"prefix": prefix, "kind": kind, "private": private,
        "project": "", "id": Uuid::nil(), "name": "", "device_id": ""}]);
    for (held, at) in [(serde_json::from_value(held).unwrap(), since), (Vec::new(), until)] {
        let ending =
            Ending { at: second(at).as_millisecond(), revision: Default::default(), hosts: None };
        set(db, ObjectRef::default(), held, &ending).unwrap();
        lingering::confirm(db, &View::default(), ending.at).unwrap();
    }
}

/// Whether the answer is certain, and how many holders it has.
fn ask(db: &Connection, at: i64, within_s: u32) -> (bool, usize) {
    let (address, at, asked) = ([192, 0, 2, 1].into(), second(at), second(100));
    let answer = whois(db, Question { address, port: None, at, within_s, asked }).unwrap();
    (answer.certain, answer.holders.len())
}

#[test]
fn an_answer_is_certain_only_if_its_whole_window_has_no_gap_however_short() {
    let db = ledger();
    follow(&db, 0..=20);
    follow(&db, 22..=40);
    let questions = [(10, 5), (18, 5), (21, 0), (25, 5), (30, 5), (38, 5)];
    assert_eq!(
        questions.map(|(at, within)| ask(&db, at, within).0),
        [true, false, false, false, true, false]
    );
}

#[test]
fn an_outage_in_which_the_store_has_not_changed_is_no_gap() {
    let db = ledger();
    follow(&db, 0..=20);
    run(&db, [(30, 30)]);
    assert!(ask(&db, 25, 5).0);
}

#[test]
fn a_server_that_is_cut_off_is_certain_only_until_the_stores_last_word() {
    let db = ledger();
    run(&db, (0..=20).map(|it| (it, it.min(10))));
    assert_eq!([10, 11].map(|at| ask(&db, at, 0).0), [true, false]);
}

#[test]
fn a_wrong_time_of_day_erases_no_holder_and_leaves_only_a_gap() {
    for wrong in [YEARS, -YEARS] {
        let db = ledger();
        follow(&db, 0..=20);
        hold(&db, ("floating_ip", "192.0.2.1/32"), [5, 10]);
        follow(&db, wrong..=wrong + 8);
        follow(&db, 30..=50);
        assert_eq!([7, 25, 40].map(|at| ask(&db, at, 1)), [(true, 1), (false, 0), (true, 0)]);
    }
}

#[test]
fn a_wide_pair_holds_no_address_that_the_gateways_carry() {
    let db = ledger();
    follow(&db, 0..=20);
    hold(&db, ("address_pair", "0.0.0.0/0"), [0, 20]);
    hold(&db, ("floating_ip", "192.0.2.1/32"), [5, 10]);
    assert_eq!([7, 15].map(|at| ask(&db, at, 0).1), [1, 1]);
}

#[test]
fn a_transaction_that_the_log_had_no_room_for_leaves_a_gap() {
    let db = Connection::open_in_memory().unwrap();
    prepare(&db, &schema()).unwrap();
    let (sender, mut samples) = tokio::sync::mpsc::channel(1);
    let mut feeder = crate::ledger::Feeder::new(sender);
    let spans = [1, 2, 1].map(|shown| {
        std::thread::sleep(Duration::from_millis(2));
        (0..shown).for_each(|_| feeder.show(&View::default(), Some(Duration::ZERO)));
        db.execute("UPDATE covered SET revision = -1", []).unwrap();
        log(&db, Some(Arc::default()), vec![samples.try_recv().unwrap()], 180).unwrap();
        db.query_row("SELECT count(*) FROM coverage", [], |row| row.get::<_, u8>(0)).unwrap()
    });
    assert_eq!(spans, [1, 1, 2]);
}

#[test]
fn a_holder_that_a_wrong_time_of_day_has_dated_makes_no_other_time_certain_of_it() {
    let held = |db: &_, times| hold(db, ("floating_ip", "192.0.2.1/32"), times);
    // It was slow, and dates this into a time at which nobody had the address.
    let db = ledger();
    follow(&db, 0..=50);
    run(&db, (20..=30).map(|it| (it, it)));
    held(&db, [22, 28]);
    run(&db, (60..=70).map(|it| (it, it)));
    assert_eq!([10, 25, 40, 55, 65].map(|at| ask(&db, at, 1).0), [true, false, true, false, true]);

    // It was fast, and this has happened at about 25.
    let db = ledger();
    follow(&db, 0..=20);
    run(&db, (3_620..=3_630).map(|it| (it, it)));
    held(&db, [3_622, 3_628]);
    run(&db, (31..=50).map(|it| (it, it)));
    assert_eq!([10, 25, 40].map(|at| ask(&db, at, 1)), [(true, 0), (false, 0), (true, 0)]);
}

#[test]
fn a_fast_clock_under_which_nothing_has_changed_leaves_no_gap() {
    let db = ledger();
    follow(&db, 0..=20);
    hold(&db, ("floating_ip", "192.0.2.1/32"), [5, 10]);
    run(&db, (YEARS..=YEARS + 8).map(|it| (it, it)));
    run(&db, (30..=50).map(|it| (it, it)));
    assert_eq!([7, 25, 30].map(|at| ask(&db, at, 2)), [(true, 1), (true, 0), (true, 0)]);
}

#[test]
fn a_slow_clock_changes_no_answer_about_the_time_after_an_outage() {
    let db = ledger();
    follow(&db, 0..=5);
    follow(&db, 65..=90);
    hold(&db, ("floating_ip", "192.0.2.1/32"), [70, 80]);
    run(&db, (45..=49).map(|it| (it, it)));
    run(&db, (95..=99).map(|it| (it, it)));
    assert_eq!([75, 85].map(|at| ask(&db, at, 1)), [(true, 1), (true, 0)]);
}
