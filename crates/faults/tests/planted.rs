//! The checker passes a right history, and names the promise when one thing in it is made wrong.

use ledgerline_faults::check::check;
use ledgerline_faults::history::*;

const A: Value = Value::Blob(1, 100);
const B: Value = Value::Blob(2, 100);
const WATCHED: Key = 100;

/// Transaction `n` runs from time `100 n` to `100 n + 50`. It reads at version `10 n`, and commits at `10 n + 5`.
fn attempt(n: u64, reads: Vec<Read>, writes: Vec<Write>) -> Attempt {
    Attempt {
        id: AttemptId(n, 0),
        connection: None,
        began: 100 * n,
        read_version: Some(ReadVersion { version: 10 * n, received: 100 * n + 10 }),
        reads,
        sent: Some(100 * n + 30),
        ended: 100 * n + 50,
        outcome: if writes.is_empty() { Outcome::ReadOnly } else { Outcome::Committed(stamp(n)) },
        writes,
    }
}

fn stamp(n: u64) -> Stamp {
    Stamp(10 * n + 5, 0)
}

fn read(query: Query, rows: &[(Key, Value)]) -> Read {
    Read { query, snapshot: false, asked: 0, rows: rows.to_vec() }
}

fn get(key: Key, value: Option<Value>) -> Read {
    read(Query::Get(key), value.map(|value| (key, value)).as_slice())
}

fn scan(begin: Key, end: Key, rows: &[(Key, Value)]) -> Read {
    read(Query::Scan { begin, end, limit: None, reverse: false }, rows)
}

/// A history in a form that is easy to tamper with. An attempt's index is its number.
struct Story {
    attempts: Vec<Attempt>,
    receipts: Vec<(AttemptId, Stamp)>,
    watch: WatchEnd,
    demand: Demand,
    last: Vec<Event>,
}

impl Story {
    fn right() -> Story {
        use Write::*;
        let last_two = Query::Scan { begin: 0, end: 10, limit: Some(2), reverse: true };
        let all = [(2, B), (4, A), (6, A), (20, Value::Counter(12)), (30, Value::Stamp(stamp(0)))];
        let mut attempts = vec![
            attempt(
                0,
                vec![],
                vec![Set(2, A), Set(4, A), Set(6, A), Set(41, A), Add(20, 5), SetToStamp(30)],
            ),
            attempt(1, vec![get(2, Some(A))], vec![Set(2, B), Add(20, 7), ClearRange(40, 50)]),
            attempt(2, vec![get(2, Some(B)), read(last_two, &[(6, A), (4, A)])], vec![]),
            Attempt { outcome: Outcome::Refused(1020), ..attempt(3, vec![], vec![Set(60, A)]) },
            Attempt { outcome: Outcome::Unknown, ..attempt(4, vec![], vec![Set(61, A)]) },
            Attempt { outcome: Outcome::Unknown, ..attempt(5, vec![], vec![Set(62, A)]) },
            Attempt { outcome: Outcome::Retried, ..attempt(6, vec![], vec![Add(63, 1)]) },
            Attempt { id: AttemptId(6, 1), ..attempt(7, vec![], vec![Add(63, 1)]) },
            attempt(8, vec![], vec![Set(WATCHED, A)]),
            attempt(
                9,
                vec![scan(0, 50, &all), get(60, None), get(61, Some(A)), get(62, None)],
                vec![],
            ),
            attempt(10, vec![Read { asked: 6_000_000, ..get(2, Some(B)) }], vec![]),
        ];
        attempts[10].ended = 7_000_000;
        let receipts = [0, 1, 4, 7, 8].map(|n| (attempts[n].id, stamp(n as u64))).to_vec();
        let demand = Demand {
            promise: Promise::Progress,
            occasion: "".into(),
            during: 800..999,
            keys: 50,
            needs_commit: true,
        };
        Story {
            attempts,
            receipts,
            watch: WatchEnd::Fired(840),
            demand,
            last: vec![Event::Audited],
        }
    }

    /// Adds a transaction that takes its snapshot just before transaction 1 commits, and commits just after.
    fn race(&mut self, read: Read) {
        let (id, stamp) = (AttemptId(99, 0), Stamp(stamp(1).0, 1));
        let attempt = attempt(1, vec![read], vec![Write::Set(70, A)]);
        self.attempts.push(Attempt { id, outcome: Outcome::Committed(stamp), ..attempt });
        self.receipts.push((id, stamp));
    }

    /// The rows of the scan that sees nearly everything.
    fn rows(&mut self) -> &mut Vec<(Key, Value)> {
        &mut self.attempts[9].reads[0].rows
    }
}

#[track_caller]
fn expect(broken: &[Promise], tamper: impl FnOnce(&mut Story)) {
    let mut story = Story::right();
    tamper(&mut story);
    let mut events: Vec<_> = story.attempts.into_iter().map(Event::Attempt).collect();
    events.extend([
        Event::Watch(Watch { key: WATCHED, end: story.watch }),
        Event::Demand(story.demand),
    ]);
    events.extend(story.receipts.into_iter().map(|(id, stamp)| Event::Receipt(id, stamp)));
    events.extend(story.last);
    let report = check(&events);
    assert_eq!(report.violations.keys().copied().collect::<Vec<_>>(), broken, "{report}");
}

#[test]
fn a_right_history_passes() {
    expect(&[], |_| {});
}

#[test]
fn a_reader_that_never_learns_its_version_is_misled() {
    let reading = |reads: Vec<Read>| {
        |story: &mut Story| {
            let (id, outcome) = (AttemptId(99, 0), Outcome::Retried);
            story.attempts.push(Attempt {
                id,
                outcome,
                read_version: None,
                ..attempt(2, reads, vec![])
            });
        }
    };
    expect(&[], reading(vec![get(2, Some(B)), get(61, Some(A))]));
    // Overwritten before it began, never committed, and two states at once.
    expect(&[Promise::Snapshots], reading(vec![get(2, Some(A))]));
    expect(&[Promise::Snapshots], reading(vec![get(60, Some(A))]));
    expect(&[Promise::Snapshots], reading(vec![get(61, None), get(WATCHED, Some(A))]));
}

#[test]
fn an_acknowledged_commit_is_lost() {
    expect(&[Promise::Durability], |story| _ = story.receipts.remove(1));
    expect(&[Promise::Durability], |story| story.attempts[3].outcome = Outcome::ReadOnly);
    // Its receipt survived on another shard.
    expect(&[Promise::Snapshots], |story| story.rows()[0].1 = A);
}

#[test]
fn a_read_version_misses_an_acknowledged_commit() {
    expect(&[Promise::RealTimeOrder], |story| {
        story.attempts[2].read_version = Some(ReadVersion { version: 10, received: 210 });
        story.attempts[2].reads = vec![get(2, Some(A))];
    });
}

#[test]
fn a_read_version_misses_what_an_earlier_reader_saw() {
    let stale = |story: &mut Story| {
        story.attempts[6].read_version = Some(ReadVersion { version: 40, received: 610 });
    };
    expect(&[Promise::RealTimeOrder], stale);
    // Nobody was told of commit 4, so until a reader has seen it, it may be missed.
    expect(&[], |story| {
        stale(story);
        story.attempts[5].read_version = None;
    });
}

#[test]
fn a_commit_is_ordered_before_an_earlier_one() {
    expect(&[Promise::RealTimeOrder], |story| {
        story.attempts[8].read_version = None;
        story.attempts[8].outcome = Outcome::Committed(Stamp(74, 0));
        story.receipts[4].1 = Stamp(74, 0);
    });
}

#[test]
fn a_read_is_not_from_its_snapshot() {
    for wrong in [Some(A), Some(Value::Garbled), None] {
        expect(&[Promise::Snapshots], |story| story.attempts[2].reads[0] = get(2, wrong));
    }
    // From the future, from a refused commit, and from an unknown one that has no receipt.
    expect(&[Promise::Snapshots], |story| story.attempts[1].reads[0] = get(2, Some(B)));
    expect(&[Promise::Snapshots], |story| story.attempts[9].reads[1] = get(60, Some(A)));
    expect(&[Promise::Snapshots], |story| story.attempts[9].reads[3] = get(62, Some(A)));
}

#[test]
fn a_scan_has_the_wrong_rows() {
    expect(&[Promise::NoPhantoms], |story| story.rows().insert(1, (3, A)));
    expect(&[Promise::NoPhantoms], |story| story.rows().insert(1, (2, B)));
    expect(&[Promise::NoPhantoms], |story| _ = story.rows().remove(1));
    expect(&[Promise::NoPhantoms], |story| story.rows().swap(0, 1));
    expect(&[Promise::NoPhantoms], |story| _ = story.attempts[2].reads[1].rows.pop());
    expect(&[Promise::NoPhantoms], |story| story.attempts[2].reads[1].rows.push((2, B)));
    expect(&[Promise::NoPhantoms], |story| story.receipts.push((AttemptId(77, 0), stamp(77))));
}

#[test]
fn a_conflict_is_ignored() {
    expect(&[Promise::Conflicts], |story| story.race(get(2, Some(A))));
    expect(&[Promise::Conflicts], |story| story.race(get(41, Some(A))));
    expect(&[Promise::Conflicts], |story| {
        story.attempts[1].writes.push(Write::Set(85, A));
        story.race(scan(80, 90, &[]));
    });
}

#[test]
fn snapshot_reads_and_keys_beyond_a_limit_need_not_conflict() {
    expect(&[], |story| story.race(Read { snapshot: true, ..get(2, Some(A)) }));
    let last = Query::Scan { begin: 0, end: 10, limit: Some(1), reverse: true };
    expect(&[], |story| story.race(read(last, &[(6, A)])));
}

#[test]
fn a_refused_commit_took_effect() {
    expect(&[Promise::RefusedIsAbsent], |story| story.attempts[4].outcome = Outcome::Refused(1020));
}

#[test]
fn an_unknown_commit_took_effect_twice() {
    expect(&[Promise::UnknownAtMostOnce], |story| story.receipts.push((AttemptId(4, 0), stamp(5))));
}

#[test]
fn the_retry_loop_applied_a_transaction_twice() {
    expect(&[Promise::RetryExactlyOnce], |story| story.receipts.push((AttemptId(6, 0), stamp(6))));
    expect(&[Promise::RetryExactlyOnce], |story| story.receipts.push((AttemptId(6, 1), stamp(11))));
}

#[test]
fn an_old_transaction_is_answered_wrongly() {
    expect(&[Promise::OldReads], |story| story.attempts[10].reads[0].rows.clear());
}

#[test]
fn an_add_is_lost_or_repeated() {
    for sum in [5, 19] {
        expect(&[Promise::AtomicAdds], |story| story.rows()[3].1 = Value::Counter(sum));
    }
}

#[test]
fn a_cleared_key_comes_back() {
    expect(&[Promise::RangeClears], |story| story.rows().push((41, A)));
}

#[test]
fn a_versionstamp_is_wrong_or_shared() {
    expect(&[Promise::Versionstamps], |story| story.rows()[4].1 = Value::Stamp(stamp(1)));
    expect(&[Promise::Versionstamps], |story| story.receipts[4].1 = Stamp(85, 1));
    expect(&[Promise::Versionstamps], |story| {
        story.attempts[5].read_version = None;
        story.attempts[5].writes = vec![Write::Clear(62)];
        story.receipts.push((AttemptId(5, 0), stamp(7)));
    });
}

#[test]
fn a_watch_fires_early_or_never() {
    expect(&[Promise::Watches], |story| story.watch = WatchEnd::Fired(700));
    expect(&[Promise::Watches], |story| story.watch = WatchEnd::Waiting);
}

#[test]
fn service_stops_when_it_was_promised() {
    for promise in [Promise::Progress, Promise::FailuresSurvivable] {
        let demand = Demand { promise, ..Story::right().demand };
        expect(&[promise], |story| story.demand = Demand { during: 900..999, ..demand.clone() });
        expect(&[promise], |story| story.demand = Demand { keys: 51, ..demand.clone() });
    }
}

#[test]
fn a_history_without_an_audit_or_with_a_complaint_does_not_pass() {
    expect(&[Promise::Progress], |story| story.last.clear());
    expect(&[Promise::Healing], |story| {
        story.last.push(Event::Complaint(Promise::Healing, "panic".into()))
    });
}

#[test]
fn commits_pause_for_too_long() {
    let steady = |during, gap_max| {
        move |story: &mut Story| {
            story.last.push(Event::Steady(Steady { occasion: "".into(), during, gap_max }))
        }
    };
    // Commits were acknowledged at 50, 150, 750 and 850.
    expect(&[], steady(0..900, 600));
    expect(&[Promise::Progress], steady(0..900, 599));
    // At the start, at the end, and throughout.
    expect(&[Promise::Progress], steady(200..900, 500));
    expect(&[Promise::Progress], steady(700..2000, 500));
    expect(&[Promise::Progress], steady(1000..2000, 500));
    // One connection committed only at 50.
    expect(&[Promise::Progress], |story: &mut Story| {
        story.attempts[0].connection = Some(0);
        steady(0..900, 600)(story);
    });
}

#[test]
fn a_large_transaction_takes_effect_in_part() {
    const BULKY: Value = Value::Blob(3, 100_000);
    // Transaction 11 ends with `outcome`, and 12 reads it back: so many of its values, and its counter.
    let large = |outcome: Outcome, values: Key, count: i64| {
        move |story: &mut Story| {
            let sets = (200..220).map(|key| Write::Set(key, BULKY));
            let writer = attempt(11, vec![], sets.chain([Write::Add(220, 1)]).collect());
            assert!(writer.is_large());
            let mut rows: Vec<_> = (200..200 + values).map(|key| (key, BULKY)).collect();
            rows.extend((count > 0).then_some((220, Value::Counter(count))));
            if let Outcome::Committed(stamp) = outcome {
                story.receipts.push((writer.id, stamp));
            }
            story.attempts.push(Attempt { outcome, ..writer });
            story.attempts.push(attempt(12, vec![scan(200, 221, &rows)], vec![]));
        }
    };
    let (committed, refused) = (Outcome::Committed(stamp(11)), Outcome::Refused(1020));
    expect(&[], large(committed, 20, 1));
    expect(&[], large(refused, 0, 0));
    expect(&[Promise::NoPhantoms], large(committed, 19, 1));
    expect(&[Promise::AtomicAdds], large(committed, 20, 2));
    expect(&[Promise::NoPhantoms], large(refused, 1, 0));
    expect(&[Promise::NoPhantoms], large(Outcome::Unknown, 20, 1));
}

#[test]
fn a_feed_misses_repeats_or_reorders_something() {
    let feed = |tamper: fn(&mut Vec<Changed>)| {
        move |story: &mut Story| {
            let changed = |n: u64| Changed {
                version: stamp(n).0,
                writes: story.attempts[n as usize].writes.clone(),
                receipts: vec![(story.attempts[n as usize].id, stamp(n))],
            };
            let mut commits = [1, 4, 7].map(changed).to_vec();
            tamper(&mut commits);
            story.last.push(Event::Changes(Changes { after: 10, through: 80, commits }));
        }
    };
    let broken = &[Promise::ChangeFeeds];
    expect(&[], feed(|_| {}));
    expect(broken, feed(|commits| commits.truncate(2)));
    expect(broken, feed(|commits| commits.swap(0, 1)));
    expect(broken, feed(|commits| commits.push(commits[2].clone())));
    expect(broken, feed(|commits| commits[0].writes.truncate(2)));
    expect(broken, feed(|commits| commits[2].writes.push(Write::Add(63, 1))));
    expect(broken, feed(|commits| commits[1].writes.push(Write::Set(60, A))));
    expect(broken, feed(|commits| commits[1].receipts.clear()));
}

#[test]
fn a_restore_is_not_the_snapshot_at_its_version() {
    let restore = |tamper: fn(&mut Restored)| {
        move |story: &mut Story| {
            let (rows, receipts) = (story.rows().clone(), story.receipts[..2].to_vec());
            let mut restored = Restored { version: stamp(1).0, rows, receipts };
            tamper(&mut restored);
            story.last.push(Event::Restored(restored));
        }
    };
    let broken = &[Promise::Backups];
    expect(&[], restore(|_| {}));
    expect(broken, restore(|restored| restored.version -= 1));
    expect(broken, restore(|restored| restored.version = stamp(4).0));
    expect(broken, restore(|restored| restored.rows[3].1 = Value::Counter(19)));
    expect(broken, restore(|restored| restored.rows.push((41, A))));
}

#[test]
fn a_snapshot_has_a_later_row_or_lacks_an_earlier_commit() {
    let snapshot = |began, value| {
        move |story: &mut Story| {
            let (version, read) = (stamp(0).0, get(2, Some(value)));
            story.last.push(Event::SnapshotRead(SnapshotRead { began, version, read }));
        }
    };
    expect(&[], snapshot(60, A));
    expect(&[Promise::LongReads], snapshot(60, B));
    expect(&[Promise::LongReads], snapshot(160, A));
}
