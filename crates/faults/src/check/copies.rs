//! Holds the store's ways of copying itself, change feeds, backups and snapshots, against the replay.

use std::fmt::Debug;

use super::order::Frontier;
use super::replay::Model;
use super::{Commit, History, Report};
use crate::history::{AttemptId, Changed, Changes, Promise, Restored, SnapshotRead, Stamp};

/// A client may merge a transaction's writes, so they are compared by their effect. Receipts are compared one by one.
pub(super) fn check_feed(history: &History, commits: &[Commit], report: &mut Report) {
    let (mut model, mut rest, mut reached) = (Model::default(), commits, 0);
    for &Changes { after, through, commits: told } in &history.changes {
        if *after < reached || through < after {
            let text = format!("the feed went from version {reached} to {after}, and {through}");
            report.violate(Promise::ChangeFeeds, text);
        }
        reached = *through;
        let mut take_through = |version| {
            let (taken, later) = rest.split_at(rest.partition_point(|it| it.stamp.0 <= version));
            rest = later;
            taken
        };
        for commit in take_through(*after) {
            report.count("commits that the feed said it was too far behind for");
            model.apply(commit);
        }
        let owed = take_through(*through).chunk_by(|one, next| one.stamp.0 == next.stamp.0);
        let owed_versions: Vec<_> = owed.clone().map(|commits| commits[0].stamp.0).collect();
        let told_versions: Vec<_> = told.iter().map(|changed| changed.version).collect();
        let mut mistake = difference(&told_versions, &owed_versions);
        for (index, commits) in owed.enumerate() {
            mistake = mistake.or_else(|| check_version(&model, &told[index], commits));
            for commit in commits {
                report.count("commits compared with the feed");
                model.apply(commit);
            }
        }
        if let Some(mistake) = mistake {
            let text = format!("from version {after} through {through}, the feed has {mistake}");
            report.violate(Promise::ChangeFeeds, text);
        }
    }
}

fn check_version(before: &Model, told: &Changed, commits: &[Commit]) -> Option<String> {
    let writes = commits.iter().flat_map(|commit| &commit.attempt.writes).chain(&told.writes);
    let (mut got, mut expected) = (before.excerpt(writes.clone()), before.excerpt(writes));
    got.write(&commits[0], &told.writes);
    commits.iter().for_each(|commit| expected.apply(commit));
    difference(&told.receipts, &receipts(commits))
        .or_else(|| difference(&got.rows(), &expected.rows()))
}

pub(super) fn check_restores(history: &History, commits: &[Commit], report: &mut Report) {
    for &Restored { version, rows, receipts: restored } in &history.restores {
        let commits = &commits[..commits.partition_point(|commit| commit.stamp.0 <= *version)];
        let (mut model, mut restored) = (Model::default(), restored.clone());
        commits.iter().for_each(|commit| model.apply(commit));
        restored.sort_by_key(|&(_, stamp)| stamp);
        let mistake = difference(&restored, &receipts(commits));
        if let Some(mistake) = mistake.or_else(|| difference(rows, &model.rows())) {
            report
                .violate(Promise::Backups, format!("a restore to version {version} has {mistake}"));
        }
    }
}

pub(super) fn check_snapshots(
    history: &History,
    commits: &[Commit],
    frontier: &Frontier,
    report: &mut Report,
) {
    let (mut model, mut commits) = (Model::default(), commits.iter().peekable());
    let mut reads = history.snapshot_reads.clone();
    reads.sort_by_key(|it| it.version);
    for SnapshotRead { began, version, read } in reads {
        while let Some(commit) = commits.next_if(|commit| commit.stamp.0 <= *version) {
            model.apply(commit);
        }
        let missed = frontier.owed_at(*began).filter(|owed| owed.0 > *version);
        let missed =
            missed.map(|owed| format!("missed {owed:?}, which was seen before it was asked for"));
        if let Some(mistake) = missed.or_else(|| difference(&read.rows, &model.answer(read.query)))
        {
            report.violate(
                Promise::LongReads,
                format!("the snapshot at version {version} has {mistake}"),
            );
        }
    }
}

fn receipts(commits: &[Commit]) -> Vec<(AttemptId, Stamp)> {
    commits.iter().map(|commit| (commit.attempt.id, commit.stamp)).collect()
}

fn difference<T: PartialEq + Debug>(got: &[T], expected: &[T]) -> Option<String> {
    let same = got.iter().zip(expected).take_while(|(got, expected)| got == expected).count();
    (got != expected).then(|| format!("{:?}, not {:?}", got.get(same), expected.get(same)))
}
