//! A log that is busy enough to have an archive.

use meshgate_model::{Id, SplitMix, TenantId};

use super::*;

const DAY_MS: i64 = 86_400_000;
const SMALL: Pace = Pace { rows: 500, step: 100 };

/// VMs that boot and are deleted. A few tenants have most of them.
struct Churn {
    random: SplitMix,
    now: i64,
    booted: u64,
    running: Vec<ObjectRef>,
    /// How many of them run at once.
    most: usize,
    tenants: u64,
    gap_ms: i64,
}

impl Churn {
    fn new(db: &Connection, most: usize, tenants: u64, gap_ms: i64) -> Self {
        let now = second(0).as_millisecond();
        db.execute("INSERT INTO coverage VALUES (?1, ?1)", [now]).unwrap();
        Self {
            random: SplitMix::new(1),
            now,
            booted: 0,
            running: Vec::new(),
            most,
            tenants,
            gap_ms,
        }
    }

    fn below(&mut self, end: u64) -> u64 {
        self.random.next_u64() % end
    }

    /// Each has an active and a spare range, and a tenth have a floating IP.
    fn boot(&mut self, db: &Connection) {
        self.booted += 1;
        self.now += 1 + self.below(2 * self.gap_ms as u64) as i64;
        let rank =
            (self.tenants as f64).powf(self.below(1 << 20) as f64 / f64::from(1 << 20)) as u64;
        let [tenant, project] = [0, 1].map(|it| SplitMix::new(2 * rank + it).next_u64());
        let port = ObjectRef { tenant: TenantId(tenant >> 6), id: Id(self.booted) };
        let address =
            |number: u64| IpNet::from(IpAddr::from(std::net::Ipv4Addr::from_bits(number as u32)));
        let public = address(0xc612_0000 + rank * 4 + self.below(4));
        let whole = Assignment {
            prefix: address(0xc613_0000 + self.below(1 << 14)),
            ports: None,
            protocol: None,
            kind: "floating_ip".into(),
            project: format!("{tenant:016x}{project:016x}"),
            id: port.uuid(),
            name: String::new(),
            device_id: Uuid::from_u64_pair(self.random.next_u64(), self.random.next_u64())
                .to_string(),
            private: Some(address(0x0a00_0000 + self.below(1 << 14)).addr()),
        };
        let mut held = Vec::from([512, 128].map(|size| {
            let first = 1_024 + 128 * self.below(490) as u16;
            Assignment {
                prefix: public,
                ports: Some((first, first + size - 1)),
                kind: "source_nat".into(),
                ..whole.clone()
            }
        }));
        let insert = "INSERT INTO deleted_ports VALUES (?, ?, NULL)";
        db.prepare_cached(insert).unwrap().execute((whole.id.to_string(), &whole.project)).unwrap();
        match self.below(100) {
            0 => held.push(Assignment {
                prefix: whole.prefix.supernet().unwrap(),
                kind: "subnet".into(),
                ..whole
            }),
            1..10 => held.push(whole),
            _ => {}
        }
        let ending = Ending { at: self.now, revision: Default::default(), hosts: None };
        set(db, port, held, &ending).unwrap();
        self.running.push(port);
        if self.running.len() > self.most {
            let nth = self.below(self.most as u64) as usize;
            let gone = self.running.swap_remove(nth);
            set(db, gone, Vec::new(), &ending).unwrap();
            let end = "UPDATE deleted_ports SET until = ? WHERE port = ?";
            db.prepare_cached(end).unwrap().execute((self.now, gone.uuid().to_string())).unwrap();
        }
    }

    fn run(&mut self, db: &Connection, boots: usize) -> Result<()> {
        let transaction = db.unchecked_transaction()?;
        (0..boots).for_each(|_| self.boot(db));
        db.execute_batch("DELETE FROM lingering WHERE until IS NULL")?;
        db.execute("UPDATE coverage SET until = ?", [self.now])?;
        db.execute("UPDATE clock SET sure_ms = ?", [self.now])?;
        Ok(transaction.commit()?)
    }

    fn make_room(&self, db: &Connection, max_bytes: u64, pace: Pace) {
        let transaction = db.unchecked_transaction().unwrap();
        while make_room(db, max_bytes, pace, time(self.now)).unwrap() {}
        transaction.commit().unwrap();
    }

    fn question(&mut self) -> Question {
        let start = second(0).as_millisecond();
        let at = time(start + self.below((self.now - start) as u64) as i64);
        let number = match self.below(2) {
            0 => 0xc612_0004 + self.below(16),
            _ => 0xc613_0000 + self.below(1 << 14),
        };
        let address = std::net::Ipv4Addr::from_bits(number as u32).into();
        let port = Some(self.below(65_536) as u16).filter(|it| it % 2 == 0);
        Question {
            address,
            port,
            at,
            within_s: [5, 86_400][self.below(2) as usize],
            asked: time(self.now),
        }
    }
}

fn time(ms: i64) -> Timestamp {
    Timestamp::from_millisecond(ms).unwrap()
}

fn number(db: &Connection, query: &str) -> i64 {
    db.query_row(query, [], |row| row.get(0)).unwrap()
}

fn answer(db: &Connection, question: Question) -> (bool, BTreeSet<String>) {
    let Whois { certain, holders, .. } = whois(db, question).unwrap();
    (certain, holders.iter().map(|it| serde_json::to_string(it).unwrap()).collect())
}

#[test]
fn an_archive_changes_no_answer() {
    let [plain, packed] = [ledger(), ledger()];
    let [mut twin, mut churn] = [&plain, &packed].map(|db| Churn::new(db, 300, 20, 60_000));
    for _ in 0..60 {
        twin.run(&plain, 100).unwrap();
        churn.run(&packed, 100).unwrap();
        // So the last round is still under way.
        (0..5).for_each(|_| _ = make_room(&packed, 1 << 30, SMALL, time(churn.now)).unwrap());
    }
    assert!(number(&packed, "SELECT rows FROM archive") > 9_000);
    for expired in [None, Some(churn.now - 2 * DAY_MS)] {
        expired
            .into_iter()
            .for_each(|it| [&plain, &packed].into_iter().for_each(|db| expire(db, it).unwrap()));
        let questions = Vec::from_iter((0..400).map(|_| churn.question()));
        let answers = Vec::from_iter(questions.iter().map(|&it| answer(&plain, it)));
        assert!(answers.iter().filter(|it| !it.1.is_empty()).count() > 50);
        for (question, expected) in questions.into_iter().zip(answers) {
            assert_eq!(answer(&packed, question), expected);
        }
    }
    expire(&packed, churn.now + 1).unwrap();
    assert_eq!(archive::size(&packed).unwrap(), (0, 0));
}

#[test]
fn an_archive_keeps_the_eras_of_a_clock_that_went_back_apart() {
    let db = ledger();
    follow(&db, 0..=50);
    run(&db, (20..=30).map(|it| (it, it)));
    hold(&db, ("floating_ip", "192.0.2.1/32"), [22, 28]);
    run(&db, (60..=70).map(|it| (it, it)));
    let before = [10, 25, 40, 65].map(|at| ask(&db, at, 1));
    while archive::step(&db, second(1_000).as_millisecond(), Pace { rows: 1, step: 10 }).unwrap() {}
    assert_eq!(number(&db, "SELECT count(*) FROM assignments"), 0);
    assert_eq!([10, 25, 40, 65].map(|at| ask(&db, at, 1)), before);
}

/// That release's `whois` is uncertain if this finds a row.
#[test]
fn release_0_4_0_is_certain_of_no_time_that_is_archived() {
    let db = ledger();
    let mut churn = Churn::new(&db, 10, 20, 60_000);
    churn.run(&db, 1_000).unwrap();
    churn.make_room(&db, 1 << 30, SMALL);
    let lingers = |prefix: &str, time: i64| {
        let query = "SELECT json FROM lingering
            WHERE prefix = ?1 AND ended < ?2 AND ifnull(until >= ?2, ended + 3000 < (SELECT max(until) FROM coverage))";
        let json =
            db.query_row(query, (prefix, time), |row| row.get::<_, String>(0)).optional().unwrap();
        json.map(|it| serde_json::from_str::<Assignment>(&it).unwrap()).is_some()
    };
    let last = number(&db, "SELECT max(until) FROM blocks");
    for prefix in ["0.0.0.0/0", "::/0"] {
        assert_eq!(
            [second(1).as_millisecond(), last, last + 1].map(|it| lingers(prefix, it)),
            [true, true, false]
        );
    }
}

#[test]
fn a_file_that_release_0_4_0_has_filled_opens_and_gets_room_with_no_answer_lost() {
    let db = ledger();
    let mut churn = Churn::new(&db, 100, 20, 60_000);
    churn.run(&db, 5_000).unwrap();
    let questions = Vec::from_iter((0..50).map(|_| churn.question()));
    let answers = |db: &Connection| Vec::from_iter(questions.iter().map(|&it| answer(db, it)));
    let (before, folder) = (answers(&db), tempfile::tempdir().unwrap());
    let path = folder.path().join("addresses.sqlite");
    db.execute_batch("DROP TABLE blocks; DROP TABLE archive; DROP TABLE endings").unwrap();
    db.execute("VACUUM INTO ?", [path.to_str()]).unwrap();

    let (db, max_bytes) = (Connection::open(&path).unwrap(), path.metadata().unwrap().len());
    prepare(&db, &format!("{}; {}", schema(), database::limit(max_bytes))).unwrap();
    churn.make_room(&db, max_bytes, SMALL);
    assert_eq!(answers(&db), before);
    churn.run(&db, 2_000).unwrap();
}

#[test]
fn a_log_without_room_says_so_on_its_first_day_and_later_forgets_only_its_oldest() {
    let (db, max_bytes) = (ledger(), 2 << 20);
    db.execute_batch(&database::limit(max_bytes)).unwrap();
    // 250 boots a day.
    let mut churn = Churn::new(&db, 50, 20, DAY_MS / 250);
    let mut forecast = 0.0;
    for day in 0..150 {
        for _ in 0..5 {
            churn.run(&db, 50).unwrap();
            churn.make_room(&db, max_bytes, SMALL);
        }
        if day == 0 {
            forecast = room::days(&db, max_bytes, churn.now).unwrap();
            assert!(room::days(&db, 16 * max_bytes, churn.now).unwrap() > 180.0);
        }
    }
    let kept = (churn.now - number(&db, "SELECT since FROM coverage")) / DAY_MS;
    assert!(forecast < 180.0 && (20..140).contains(&kept), "{forecast} {kept}");
    let certain = |days_ago: i64| {
        let (address, at) = ([198, 18, 0, 4].into(), time(churn.now - days_ago * DAY_MS));
        answer(&db, Question { address, port: None, at, within_s: 5, asked: time(churn.now) })
    };
    assert!(certain(kept - 1).0 && !certain(kept - 1).1.is_empty() && !certain(kept + 2).0);
}

/// At Corvale's rate, with its 90,000 VMs.
#[test]
#[ignore = "a benchmark"]
fn room_of_a_log_with_five_boots_a_second() {
    let folder = tempfile::tempdir().unwrap();
    let db = Connection::open(folder.path().join("addresses.sqlite")).unwrap();
    prepare(&db, &schema()).unwrap();
    db.execute("UPDATE clock SET sure_ms = ?", [second(0).as_millisecond()]).unwrap();
    let (mut churn, mut steps) = (Churn::new(&db, 90_000, 3_000, 200), Vec::new());
    for _ in 0..100 {
        churn.run(&db, 10_000).unwrap();
        loop {
            let (began, transaction) =
                (std::time::Instant::now(), db.unchecked_transaction().unwrap());
            let has_more = make_room(&db, 8 << 30, Pace::USUAL, time(churn.now)).unwrap();
            transaction.commit().unwrap();
            steps.push(began.elapsed());
            if !has_more {
                break;
            }
        }
    }
    steps.sort();
    println!(
        "{} steps: median {:.1?}, slowest {:.1?}",
        steps.len(),
        steps[steps.len() / 2],
        steps.last()
    );
    println!("archived rows and bytes: {:?}", archive::size(&db).unwrap());
    let mut sizes = db
        .prepare("SELECT name, sum(pgsize) FROM dbstat GROUP BY name HAVING sum(pgsize) > 99999")
        .unwrap();
    for size in sizes.query_map([], |row| <(String, i64)>::try_from(row)).unwrap() {
        println!("{:?}", size.unwrap());
    }
    println!("room for {:.0} days", room::days(&db, 8 << 30, churn.now).unwrap());
    let began = std::time::Instant::now();
    (0..100).for_each(|_| drop(answer(&db, churn.question())));
    println!("a question: {:.1?}", began.elapsed() / 100);
}
