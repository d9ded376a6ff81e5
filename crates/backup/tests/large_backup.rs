//! The catalogue of a cluster of 40 TB. Its files are only listed.

mod store;

use std::{cell::RefCell, future::ready};

use futures::{TryStreamExt, executor::block_on};
use ledgerline_backup::{
    Catalog, Repository, Writer,
    manifest::{LogFile, Manifest, Object},
    restore::{Goal, Parts, Plan, Sizes, cut_into_parts},
};
use ledgerline_protocol::{Key, KeyRange, Version, stored};

const FILE_BYTES: u64 = 4_000_000;
/// A snapshot takes nine hours, and the log has 256 MB a second.
const ROUNDS: u64 = 16_000;
const RANGE_FILES_IN_A_ROUND: u64 = 625;
const RANGE_FILES: u64 = ROUNDS * RANGE_FILES_IN_A_ROUND;
const PARTS: u64 = 32;
const LOG_FILES_OF_A_PART: u64 = 4;

fn key(file: u64) -> Key {
    match file {
        0 => KeyRange::USER.begin,
        RANGE_FILES => KeyRange::USER.end,
        _ => format!("notes/user/{file:012}/note").into(),
    }
}

async fn back_up(repository: &Repository) {
    let writer = Writer::new(repository.clone(), 1);
    let manifest =
        RefCell::new(Manifest { logged_through: Some(Version(0)), ..Manifest::default() });
    let file =
        |folder, version| Object { content_bytes: FILE_BYTES, ..store::file(folder, version, 0) };
    manifest.borrow_mut().add_range(key(0), key(RANGE_FILES), file("ranges", Version(0)));
    for round in 0..ROUNDS {
        let at = |step| Version(2_000_000 * round + 2_000_000 / LOG_FILES_OF_A_PART * step);
        for index in (0..RANGE_FILES_IN_A_ROUND).map(|it| it + round * RANGE_FILES_IN_A_ROUND) {
            manifest.borrow_mut().add_range(
                key(index),
                key(index + 1),
                file("ranges", at(0).plus(1)),
            );
        }
        let logs = (0..PARTS * LOG_FILES_OF_A_PART).map(|index| {
            let [begin, end] = [0, 1].map(|next| key((index % PARTS + next) * RANGE_FILES / PARTS));
            let step = index / PARTS;
            LogFile {
                after: at(step),
                range: KeyRange { begin, end },
                file: file("logs", at(step + 1)),
            }
        });
        manifest.borrow_mut().add_log(at(0), at(LOG_FILES_OF_A_PART), logs.collect());
        writer.put_pages(&manifest, 256).await.unwrap();
    }
    let manifest = manifest.into_inner();
    assert!(stored::encode(&manifest).len() < 100_000, "it is rewritten every few seconds");
    writer.put_manifest(&manifest).await.unwrap();
}

#[test]
fn forty_terabytes_are_listed_planned_and_expired_within_a_small_nodes_memory() {
    let repository = store::repository();
    block_on(async {
        back_up(&repository).await;
        let before = store::peak_memory_bytes();
        let mut catalog = Catalog::load(repository).await.unwrap();
        let version = catalog.newest().unwrap();
        catalog.expire_before(version).await.unwrap();
        let files = catalog.files().try_fold(0, |count, _| ready(Ok(count + 1))).await.unwrap();
        assert_eq!(files, RANGE_FILES + ROUNDS * PARTS * LOG_FILES_OF_A_PART);

        let (backup, sizes) = (catalog.id(), Sizes::default());
        let goal =
            Goal { backup, range: KeyRange::USER, into_prefix: None, version, snapshot: 2, sizes };
        let Parts { ranges: parts, bytes, .. } = cut_into_parts(&catalog, &goal, 3).await.unwrap();
        assert_eq!(bytes, files * FILE_BYTES);
        let plan = Plan::new(&catalog, &goal, parts[parts.len() / 2].clone()).await.unwrap();
        let megabytes = (store::peak_memory_bytes() - before) / 1_000_000;
        println!(
            "{} parts, of which one reads {} GB, in {megabytes} MB",
            parts.len(),
            plan.bytes() >> 30
        );
        assert!(plan.bytes() < bytes / 50 && megabytes < 100);
    });
}
