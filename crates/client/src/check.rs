//! Compares the replicas of every shard, on a live cluster.
//!
//! All owners are asked for a checksum of the same rows at the same version, so writes and moves
//! cannot make right replicas differ. They can only make one unable to answer, and then all are
//! asked again, at a newer version and by a newer map.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use ledgerline_protocol::{
    Address, Key, KeyRange, Version, key_after,
    messages::storage::{Digest, Digested},
    shard_map::{self, SHARDS, Shard},
};
use parking_lot::Mutex;

use crate::{Database, Error, Options, Result, Scan, SystemKeys};

const SHARDS_PER_PAGE: usize = 1000;
const SHARDS_AT_ONCE: usize = 4;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// An owner that fails this many attempts in a row is given up on.
const ATTEMPTS: u32 = 10;
const RETRY_AFTER: Duration = Duration::from_millis(300);
const MISMATCHES_LISTED_MAX: usize = 100;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Findings {
    pub shards: u64,
    /// The rows compared, counting one copy.
    pub rows: u64,
    pub bytes: u64,
    /// The first few mismatches. Any at all is a bug, or damage that no checksum on disk caught.
    pub mismatches: Vec<Mismatch>,
    /// The owners that could not be compared throughout, and the last reason why.
    pub unverified: BTreeMap<Address, String>,
    /// The copies of snapshots that could not be read through, each in a sentence.
    pub unreadable_snapshots: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mismatch {
    pub range: KeyRange,
    pub version: Version,
    pub digests: Vec<(Address, Digested)>,
}

impl Findings {
    /// Every owner of every shard answered, all agreed, and every copy of a snapshot was read.
    pub fn is_clean(&self) -> bool {
        self.mismatches.is_empty()
            && self.unverified.is_empty()
            && self.unreadable_snapshots.is_empty()
    }

    /// Takes in the answers to one request, and returns the key up to which they reach.
    fn judge(
        &mut self,
        Digest { version, mut range }: Digest,
        answers: impl Iterator<Item = (Address, Result<Digested, String>)>,
    ) -> Key {
        let mut digests = Vec::new();
        for (owner, answer) in answers {
            match answer {
                Ok(digest) => digests.push((owner, digest)),
                Err(reason) => _ = self.unverified.insert(owner, reason),
            }
        }
        let Some((_, first)) = digests.iter().min_by_key(|(_, digest)| &digest.end) else {
            return range.end;
        };
        self.rows += first.rows;
        self.bytes += first.bytes;
        range.end = first.end.clone();
        let differ = digests.iter().any(|(_, digest)| digest != first);
        if differ && self.mismatches.len() < MISMATCHES_LISTED_MAX {
            self.mismatches.push(Mismatch { range: range.clone(), version, digests });
        }
        range.end
    }
}

/// Needs an operator's rights. `on_progress` is told the findings so far after each shard.
pub async fn check(
    database: &Database,
    mut on_progress: impl FnMut(&Findings),
) -> Result<Findings> {
    let options = Options { system_keys: SystemKeys::Read, ..*database.options() };
    let checker = Checker { database: database.with_options(options), findings: Mutex::default() };
    let mut begin = Key::new();
    while begin < KeyRange::ALL.end {
        let ranges = checker.ranges_from(&begin).await?;
        begin = ranges.last().expect("there is always one").end.clone();
        let checks = stream::iter(ranges).map(|range| checker.check_shard(range));
        let mut checks = checks.buffer_unordered(SHARDS_AT_ONCE);
        while checks.try_next().await?.is_some() {
            on_progress(&checker.findings.lock());
        }
    }
    let unreadable_snapshots = crate::snapshot_check::read_back_all(database).await?;
    Ok(Findings { unreadable_snapshots, ..checker.findings.into_inner() })
}

struct Checker {
    database: Database,
    findings: Mutex<Findings>,
}

impl Checker {
    /// Ranges that run on from `begin` without a gap, cut where shards end.
    async fn ranges_from(&self, begin: &Key) -> Result<Vec<KeyRange>> {
        let later = Scan::new(key_after(&shard_map::shard_key(begin)), SHARDS.end);
        let later = later.limit(SHARDS_PER_PAGE);
        let page = self.database.run(|tx| tx.get_range(later.clone())).await?;
        let cuts = page.rows.iter().map(|(key, _)| key.slice(SHARDS.begin.len()..));
        let is_last = page.rows.len() < SHARDS_PER_PAGE;
        let bounds = [begin.clone()].into_iter().chain(cuts);
        let bounds: Vec<Key> = bounds.chain(is_last.then_some(KeyRange::ALL.end)).collect();
        Ok(bounds.windows(2).map(|pair| KeyRange::new(pair[0].clone(), pair[1].clone())).collect())
    }

    async fn check_shard(&self, mut range: KeyRange) -> Result<()> {
        while !range.is_empty() {
            range.begin = self.check_first_rows(&range).await?;
        }
        self.findings.lock().shards += 1;
        Ok(())
    }

    /// Returns the key up to which it has dealt with `range`.
    async fn check_first_rows(&self, range: &KeyRange) -> Result<Key> {
        let mut attempts = 0;
        loop {
            attempts += 1;
            let Some((version, shard)) = self.locate(&range.begin).await? else {
                self.database.runtime().sleep(RETRY_AFTER).await;
                continue;
            };
            let range = shard.range.intersection(range).ok_or(Error::CorruptShardMap)?;
            let owners = shard.owners.into_iter().map(|owner| owner.address);
            let owners: Vec<Address> =
                owners.filter(|owner| !self.has_given_up_on(owner)).collect();
            let request = Digest { version, range };
            if self.is_being_ingested(&request) {
                let refusals = owners.into_iter().map(|it| (it, Err("is being restored".into())));
                return Ok(self.findings.lock().judge(request, refusals));
            }
            let answers = join_all(owners.iter().map(|owner| self.ask(owner, &request))).await;
            let is_final = attempts >= ATTEMPTS || answers.iter().all(|answer| answer.is_ok());
            if is_final {
                return Ok(self.findings.lock().judge(request, owners.into_iter().zip(answers)));
            }
            self.database.runtime().sleep(RETRY_AFTER).await;
        }
    }

    /// Replicas may differ during a restore of all keys: see [`ledgerline_protocol::ingest`].
    fn is_being_ingested(&self, Digest { version, range }: &Digest) -> bool {
        self.database.view().get().is_some_and(|view| {
            let mut locked = view.cluster_state.configuration.locks.hidden_at(*version);
            locked.any(|locked| *locked == KeyRange::USER && locked.intersects(range))
        })
    }

    /// `None` until a new cluster has written its map.
    async fn locate(&self, key: &Key) -> Result<Option<(Version, Shard)>> {
        let up_to = Scan::new(SHARDS.begin, key_after(&shard_map::shard_key(key)));
        let up_to = up_to.reverse().limit(1);
        let found = self.database.run(|tx| {
            let page = tx.get_range(up_to.clone());
            async move { Ok((page.await?, tx.read_version().await?)) }
        });
        let (page, version) = found.await?;
        let Some((_, value)) = page.rows.first() else { return Ok(None) };
        Ok(Some((version, Shard::decode(value).map_err(|_| Error::CorruptShardMap)?)))
    }

    fn has_given_up_on(&self, owner: &Address) -> bool {
        self.findings.lock().unverified.contains_key(owner)
    }

    async fn ask(&self, owner: &Address, request: &Digest) -> Result<Digested, String> {
        self.database.runtime().look_up(owner).await;
        let answer = self.database.rpc().call(owner, request);
        match self.database.runtime().timeout(ANSWER_TIMEOUT, answer).await {
            Ok(Ok(Ok(digest))) => Ok(digest),
            Ok(Ok(Err(error))) => Err(format!("would not read {}: {error:?}", request.range)),
            Ok(Err(error)) => Err(error.to_string()),
            Err(_) => Err("did not answer in time".into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn judged(checksums: [Result<u64, &str>; 3]) -> Findings {
        let digest = |checksum| Digested { end: "m".into(), rows: 1, bytes: 2, checksum };
        let answers = checksums.map(|checksum| checksum.map(digest).map_err(String::from));
        let answers = ["a:1", "b:1", "c:1"].map(Address::new).into_iter().zip(answers);
        let mut findings = Findings::default();
        let request = Digest { version: Version(1), range: KeyRange::USER };
        assert_eq!(findings.judge(request, answers), "m");
        findings
    }

    #[test]
    fn only_three_equal_answers_are_clean() {
        assert!(judged([Ok(1), Ok(1), Ok(1)]).is_clean());
        assert_eq!(judged([Ok(1), Ok(1), Ok(2)]).mismatches[0].range, KeyRange::new("", "m"));
        let partial = judged([Err("is down"), Ok(1), Ok(1)]);
        assert!(!partial.is_clean() && partial.mismatches.is_empty());
        assert_eq!(judged([Err("is down"), Ok(1), Ok(2)]).mismatches.len(), 1);
    }
}
